package ferry_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/types/mempool"

	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// pooled is a chain with the SDK's app-side mempool, and one session of a gateway.
type pooled struct {
	*fixture
	session txn.Session
}

func withAppMempool(t *testing.T) pooled {
	f := newFixture(t)
	f.restart(f.world.Contracts, f.execute,
		baseapp.SetMempool(mempool.NewSenderNonceMempool(mempool.SenderNonceMaxTxOpt(10))))
	f.block()
	return pooled{f, ledgertest.NewSession(f.world.Gateway)}
}

// batch has one call, whose payload has that size.
func (f pooled) batch(sequence uint64, size int) []byte {
	op := ledgertest.Send("peer", "echo", strconv.FormatUint(sequence, 10), make([]byte, size))
	batch := txn.Batch{Session: f.session, Sequence: sequence, Ops: []txn.Op{op}}
	return batch.Sign(txn.Target{Network: f.world.Network, Ledger: f.world.Ledger}, f.world.Gateway)
}

// offer returns the transaction in which the mempool has taken a batch.
func (f pooled) offer(batch []byte) []byte {
	f.Helper()
	tx := f.submit(batch)
	checked, err := f.CheckTx(&abci.RequestCheckTx{Tx: tx})
	if must(f.T, err); checked.Code != 0 {
		f.Fatalf("the mempool refuses: %s", checked.Log)
	}
	return tx
}

func (f pooled) propose(room int64) [][]byte {
	proposed, err := f.PrepareProposal(&abci.RequestPrepareProposal{
		Height: f.LastBlockHeight() + 1, Time: time.Now(), MaxTxBytes: room,
	})
	must(f.T, err)
	return proposed.Txs
}

// The SDK's proposer passes over a transaction that does not fit, and takes a smaller one that depends on it.
func TestAProposalFromTheAppsMempoolIsAccepted(t *testing.T) {
	f := withAppMempool(t)
	for i, size := range []int{10, 20_000, 10} {
		f.offer(f.batch(uint64(i+1), size))
	}
	for _, c := range []struct {
		room  int64
		saved int
	}{{10_000, 1}, {30_000, 2}} {
		proposed := f.propose(c.room)
		if !f.votesFor(proposed...) {
			t.Fatalf("the proposer votes against its own block of %d transactions", len(proposed))
		}
		f.block(proposed...)
		if got := f.answers(); !slices.Equal(got, slices.Repeat([]event.Code{event.Saved}, c.saved)) {
			t.Errorf("a block of %d bytes answers %v, want %d calls saved", c.room, got, c.saved)
		}
	}
}

// The app's mempool takes senders in any order, so one adapter's transaction may come before another's that it needs.
func TestATransactionThatTheAppsMempoolPutsTooEarlyCanBeOfferedAgain(t *testing.T) {
	f := withAppMempool(t)
	var batch []byte
	var waiting [][]byte
	for i := range 2 {
		batch = f.batch(uint64(i+1), 0)
		// One sender's go by their timeouts.
		f.nonce = time.Duration(1-i) * time.Minute
		waiting = append(waiting, f.offer(batch))
	}
	proposed := f.propose(1 << 20)
	f.block(proposed...)
	// CometBFT keeps what was in no block, if it is still valid.
	for _, tx := range waiting {
		if !slices.ContainsFunc(proposed, func(ran []byte) bool { return slices.Equal(ran, tx) }) {
			_, err := f.CheckTx(&abci.RequestCheckTx{Tx: tx, Type: abci.CheckTxType_Recheck})
			must(t, err)
		}
	}
	if f.block(f.offer(batch)); !slices.Equal(f.answers(), []event.Code{event.Saved}) {
		t.Errorf("its block answers %v", f.answers())
	}
}

// The SDK leaves in the app's mempool what a block's ante handler has turned down.
func TestADuplicateThatABlockTurnedDownIsNotProposedAgain(t *testing.T) {
	f := withAppMempool(t)
	batch := f.batch(1, 0)
	f.want(f.block(f.submit(batch), f.offer(batch)), nil, ferry.ErrDuplicate)
	if proposed := f.propose(1 << 20); len(proposed) > 0 || f.Mempool().CountTx() > 0 {
		t.Errorf("the next block has %d transactions, and the mempool %d", len(proposed), f.Mempool().CountTx())
	}
}

func TestANodeThatNeverProposesLetsGoOfWhatABlockTurnedDown(t *testing.T) {
	f := withAppMempool(t)
	first := f.batch(1, 0)
	duplicate, early := f.offer(first), f.offer(f.batch(2, 0))
	f.want(f.block(early, f.submit(first), duplicate), ferry.ErrGap, nil, ferry.ErrDuplicate)
	for range 6 {
		f.block()
	}
	if held := f.Mempool().CountTx(); held > 0 {
		t.Errorf("the app's mempool holds %d transactions, which CometBFT's has dropped", held)
	}
}

func TestAnAppCannotLeaveOutItsMempool(t *testing.T) {
	config := newFixture(t).Ferry.Config()
	config.Mempool = nil
	defer func() {
		if said, _ := recover().(string); !strings.Contains(said, "app.Mempool") {
			t.Errorf("the keeper is made with %q", said)
		}
	}()
	ferry.NewKeeper(config)
}
