package local

import (
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/adapter"
	ownadapter "tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestAFullNodeGetsABlockThatItsValidatorWronglyThinksItHas(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	layout, plan := netfile.In(t.TempDir()), netfile.Plan{Name: "resend", Ledgers: []netfile.LedgerPlan{
		{Ledger: netfile.Ledger{Name: "bank", Engine: adapter.Name, BlockMS: 50}, ValidatorCount: 2},
	}}
	ownadapter.Plan(&plan, []chain.Engine{Engine()})
	network, err := netfile.Generate(layout, plan)
	must(err)
	config := chain.Config{
		Spec:  ownadapter.SpecOf(network, network.Ledger("bank"), nil, nil),
		Nodes: ownadapter.NodesOf(network.Ledger("bank")), Logger: slog.New(slog.DiscardHandler),
	}
	config.Genesis.Root = Root("bank", []ed25519.PublicKey{config.Nodes[0].Key}, DefaultUnbonding)
	start := func(index int) *Node {
		config.Index, config.KeysDir, config.DataDir = index, t.TempDir(), t.TempDir()
		config.Key, err = identity.LoadKey(layout.ProcessKey(config.Nodes[index].Name))
		must(err)
		node, err := Start(config)
		must(err)
		t.Cleanup(func() { must(node.Stop()) })
		return node
	}
	validator, full := start(0), start(1)

	limit := time.Now().Add(3 * time.Minute)
	await := func(what string, done func() bool) {
		for ; !done(); time.Sleep(100 * time.Microsecond) {
			if time.Now().After(limit) {
				t.Fatalf("the full node does not %s, at block %d", what, full.App.LastBlockHeight())
			}
		}
	}
	// The node has been at stuckAt since the validator was at since.
	var stuckAt, since int64
	await("stop", func() bool {
		for _, link := range validator.consensus.Switch().Peers().Copy() {
			state := link.Get(cmttypes.PeerStateKey).(*consensus.PeerState)
			at := state.GetRoundState()
			state.SetHasProposalBlockPart(at.Height, at.Round, 0)
			if at.Step != cstypes.RoundStepCommit || at.Height != stuckAt {
				stuckAt, since = at.Height, validator.App.LastBlockHeight()
			}
		}
		return stuckAt > 0 && validator.App.LastBlockHeight() > since+10
	})
	await("go on", func() bool { return full.App.LastBlockHeight() > stuckAt })
}
