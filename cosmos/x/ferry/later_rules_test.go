package ferry_test

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// R17: the gas that a transaction used is in the next header.
func TestAFormOfLaterRulesCostsWhatAMalformedOneDoes(t *testing.T) {
	world := ledgertest.NewWorld("peer")
	world.Genesis.Versions.Rules = broker.OldestRules
	f := fixtureOf(t, world)
	withdrawal := txn.Op{Kind: txn.Withdraw, Service: "echo", Key: "a", Body: []byte("peer")}
	must(t, withdrawal.Validate())
	batch := txn.Batch{Session: ledgertest.NewSession(world.Gateway), Sequence: 1, Ops: []txn.Op{withdrawal}}
	later := batch.Sign(txn.Target{Network: world.Network, Ledger: world.Ledger}, world.Gateway)
	gasOf := func(raw []byte) uint64 {
		tx, err := f.TxDecode(f.submit(raw))
		must(t, err)
		ctx := sdk.NewContext(f.CommitMultiStore().CacheMultiStore(), cmtproto.Header{Time: time.Now()}, false,
			f.Logger()).WithExecMode(sdk.ExecModeFinalize)
		pass := func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) { return ctx, nil }
		if _, err := f.Ferry.WrapAnteHandler(pass)(ctx, tx, false); !ferry.ErrInvalid.Is(err) {
			t.Errorf("a block takes it with %v", err)
		}
		return ctx.GasMeter().GasConsumed()
	}
	if got, want := gasOf(later), gasOf(make([]byte, len(later))); got != want {
		t.Errorf("it uses %d gas, want %d", got, want)
	}
}
