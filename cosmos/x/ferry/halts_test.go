package ferry_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// overlong is longer than any key that the SDK's store takes.
var overlong = strings.Repeat("x", 1<<17)

// R3: a contract's key may have any length, in a block and in a query.
func TestAContractsKeyMayBeLongerThanTheStores(t *testing.T) {
	f := withDesk(t, contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			slot, buyer, _ := strings.Cut(string(call.Payload), " ")
			former := ctx.Get(overlong + slot)
			ctx.Set(overlong+slot, []byte(buyer))
			return former, nil
		},
		Query: func(state contract.Reader, slot []byte) ([]byte, error) {
			return state.Get(overlong + string(slot)), nil
		},
	})
	for _, order := range []string{"a ann", "b bob", "a cy"} {
		f.want(f.block(f.submit(f.peer.Call("desk", order))), nil)
	}
	got := slices.Concat(f.results(1), f.results(3), f.results(4)) // The second is a greeting.
	if want := []string{"executed: ", "executed: ", "executed: ann"}; !slices.Equal(got, want) {
		t.Errorf("the results are %q, want %q", got, want)
	}
	view := broker.New(broker.Config{Ledger: f.world.Ledger, Contracts: f.world.Contracts}).View(f)
	for slot, want := range map[string]string{"a": "cy", "b": "bob", "c": ""} {
		if buyer, err := view.QueryContract("desk", []byte(slot)); string(buyer) != want || err != nil {
			t.Errorf("slot %s is held by %q, want %q: %v", slot, buyer, want, err)
		}
	}
}

// R6: the broker looks a waiver's pair up by whatever names the admin sent.
func TestAWaiverWithLongNamesIsRejected(t *testing.T) {
	f := newFixture(t)
	waiver := &registry.Waiver{Peer: "peer", From: overlong, To: "echo", Index: 1}
	f.want(f.block(f.change(registry.Change{Waive: waiver})), nil)
	if got := f.answers(); !slices.Equal(got, []event.Code{event.Rejected}) {
		t.Errorf("the waiver is answered with %v", got)
	}
}

// answers are those to the operations of the last block.
func (f *fixture) answers() (codes []event.Code) {
	for batch, err := range event.Results(f.record(f.status().Height).GetResults()) {
		must(f.T, err)
		for _, result := range batch.Results {
			codes = append(codes, result.Code)
		}
	}
	return codes
}

// R17: where no vote keeps an upgrade out of a block, one proposer could plan what the other validators lack.
func TestAnAppThatDoesNotVoteTakesNoUpgrade(t *testing.T) {
	f := newFixture(t)
	unwired := ferry.NewKeeper(f.Ferry.Config())
	plan := f.change(registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: 99}}})
	tx, err := f.TxDecode(plan)
	must(t, err)
	decided := func() sdk.Context {
		return sdk.NewContext(f.CommitMultiStore().CacheMultiStore(), cmtproto.Header{Time: time.Now()}, false,
			f.Logger()).WithExecMode(sdk.ExecModeFinalize)
	}
	pass := func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) { return ctx, nil }
	if _, err := unwired.WrapAnteHandler(pass)(decided(), tx, false); !ferry.ErrInvalid.Is(err) {
		t.Errorf("a decided block takes the upgrade with %v", err)
	}
	if _, err := f.Ferry.WrapAnteHandler(pass)(decided(), tx, false); err != nil {
		t.Errorf("where the validators have voted, a decided block refuses it: %v", err)
	}
}

// R12: a relay's oversized delivery must not take the place of the one that the block would run.
func TestAnOversizedDeliveryIsNotAdmitted(t *testing.T) {
	f := newFixture(t)
	world, terms := f.world, f.world.Genesis.Peers[0].Accept
	var deliveries, bodies [][]byte
	var joined []byte
	for uint64(len(joined)) <= terms.DeliveryBytes {
		op := ledgertest.Send(world.Ledger, "echo", strconv.Itoa(len(bodies)), make([]byte, terms.PayloadBytes))
		batch := txn.Batch{Session: ledgertest.NewSession(world.Gateway), Sequence: 1, Ops: []txn.Op{op}}
		raw := f.peer.Block(batch.Sign(txn.Target{Network: world.Network, Ledger: "peer"}, world.Gateway))[0]
		delivery, err := route.DecodeDelivery(raw)
		must(t, err)
		deliveries, bodies = append(deliveries, raw), append(bodies, delivery.Bodies...)
		joined = route.EncodeDelivery(route.Hash{}, bodies, delivery.Proof)
	}
	bring := func(raw []byte) []byte {
		return f.sign(10*ampleGas, &modulev1.MsgSubmit{Sender: f.admin.String(), Transaction: raw})
	}
	checked, err := f.CheckTx(&abci.RequestCheckTx{Tx: bring(joined)})
	if must(t, err); !strings.Contains(checked.Log, broker.ErrTooLarge.Error()) {
		t.Errorf("the mempool answers %q", checked.Log)
	}
	f.want(f.block(bring(joined), bring(deliveries[0])), ferry.ErrInvalid, nil)
	if got := f.verdicts(); !slices.Equal(got, []contract.Reason{contract.Executed}) {
		t.Errorf("the verdicts are %v", got)
	}
}
