package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/stake"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/internal/network/netfile"
)

var (
	stormRounds = flag.Int("storm-rounds", 1,
		"how many times the storm kills each process, before and after its partition")
	stormRate = flag.Int("storm-rate", 50, "transfers a second in each direction of the storm")
)

// storm has two chains that pay each other. Of the bank's nodes, 0 and 1 are its validators, 2 and 3 take
// their place, and 4 is an adapter alone, beside node 2.
type storm struct {
	*network
	node  *link.Node
	admin *link.Account
	keys  []ed25519.PublicKey
	// replaced is set once nodes 2 and 3 are to be the validators.
	replaced atomic.Bool
}

// P1 to P3, R14 and R22, while processes are killed and power changes in every block. Then no relay runs
// until calls have expired, every validator has been replaced, and the nodes have pruned that block.
func TestStorm(t *testing.T) { runStorm(t, broker.NewestRules, 1) }

// This one spreads the load over lanes.
func TestStormUnderTheOldestRules(t *testing.T) { runStorm(t, broker.OldestRules, 32) }

func runStorm(t *testing.T, rules uint32, lanes int) {
	s := newStorm(t, rules)
	loads := []*transfers{s.transfers("bank", "shop"), s.transfers("shop", "bank")}
	ctx, stop := context.WithCancel(s.ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	for _, load := range loads {
		load.lanes = lanes
		background.Go(func() { keepSending(ctx, load) })
	}
	background.Go(func() { s.keepStaking(ctx) })
	progress := func() {
		for _, load := range loads {
			before := load.settled()
			s.await("an outcome on "+load.from, func() bool { return load.settled() > before })
		}
	}
	killEach := func(names ...string) {
		for range *stormRounds {
			for _, name := range names {
				s.restart(name)
				progress()
			}
		}
	}

	progress()
	killEach("relay-0", "bank.node4", "bank.node0", "shop.node0")
	s.group.Process("relay-0").Kill()
	s.group.Process("relay-1").Kill()
	s.awaitPruning(s.replaceValidators())
	s.restart("relay-0")
	s.restart("relay-1")
	// The new adapter has seen none of it, and has only the module's state to go by.
	killEach("bank.node4", "relay-1", "bank.node3")
	stop()
	background.Wait()

	var paid [2]int64
	for i, load := range loads {
		var reasons map[ferryv1.Reason]int
		reasons, paid[i] = load.finish()
		t.Logf("%d calls from %s: %v", len(load.sent), load.from, reasons)
		if paid[i] == 0 || reasons[ferryv1.Reason_REASON_REFUSED] == 0 || reasons[ferryv1.Reason_REASON_EXPIRED] == 0 {
			t.Errorf("the calls from %s were not executed, refused and expired in turn", load.from)
		}
	}
	s.checkCoins(s.node, paid[0], paid[1])
	s.checkCoins(s.fullNode("shop", 0), paid[1], paid[0])
}

func newStorm(t *testing.T, rules uint32) *storm {
	pruned := map[string]string{local.SettingKeep: "100"}
	plan := netfile.Plan{
		Name: "storm", Relays: 2,
		Ledgers: []netfile.LedgerPlan{exampleChain("bank", 5, 100, pruned), exampleChain("shop", 1, 100, pruned)},
	}
	for i := range plan.Ledgers {
		plan.Ledgers[i].Rules = rules
	}
	s := &storm{network: generate(t, plan)}
	bank := s.Ledger("bank")
	for _, node := range bank.Nodes {
		s.keys = append(s.keys, node.Key[:])
	}
	bank.TrustRoot.Data = local.Root("bank", s.keys[:2], local.DefaultUnbonding).Data
	bank.Nodes[4].Chain = map[string]string{}
	for _, setting := range []string{adapter.SettingRPC, adapter.SettingGRPC, adapter.SettingGasPrice} {
		bank.Nodes[4].Chain[setting] = bank.Nodes[2].Chain[setting]
	}
	s.start()

	s.node = s.fullNode("bank", 2)
	s.await("the node to catch up", func() bool {
		status, err := s.node.RPC.Status(s.ctx)
		return err == nil && !status.SyncInfo.CatchingUp
	})
	var err error
	s.admin, err = local.Account(s.ctx, s.node, s.key(s.layout.AdminKey("bank")))
	must(t, err)
	must(t, stake.Seats(s.ctx, s.node, s.admin, 2))
	for _, candidate := range bank.Nodes[2:4] {
		must(t, stake.Stand(s.ctx, s.node, s.key(s.layout.ProcessKey(candidate.Name))))
	}
	return s
}

// keepSending mixes in calls that are refused, and calls that any delay makes expire.
func keepSending(ctx context.Context, load *transfers) {
	random := rand.New(rand.NewPCG(1, 2))
	for ticks := time.Tick(time.Second / time.Duration(*stormRate)); ctx.Err() == nil; <-ticks {
		to, timeout := recipient.String(), time.Duration(0)
		switch random.IntN(10) {
		case 0:
			to = "nobody"
		case 1, 2:
			timeout = 2 * time.Second
		}
		load.send(1+random.Uint64N(1000), to, timeout)
	}
}

// keepStaking adds to the present validators' power by turns, twice in each block.
func (s *storm) keepStaking(ctx context.Context) {
	for turn, ticks := 0, time.Tick(50*time.Millisecond); ctx.Err() == nil; <-ticks {
		if turn = 1 - turn; s.replaced.Load() {
			_ = stake.Back(ctx, s.admin, 1, s.keys[2+turn]) // The node may be down.
		} else {
			_ = stake.Back(ctx, s.admin, 1, s.keys[turn])
		}
	}
}

// replaceValidators returns a height of the chain at which the trust root has none of the former ones.
func (s *storm) replaceValidators() (chainHeight int64) {
	must(s.TB, stake.Back(s.ctx, s.admin, 1_000_000, s.keys[2:4]...))
	s.replaced.Store(true)
	s.await("the new validators", func() bool {
		status, err := s.node.Module.Status(s.ctx, &modulev1.StatusRequest{})
		root, _ := attestation.DecodeRoot(status.GetRoot())
		present := 0
		for _, validator := range root.Validators {
			if key := ed25519.PublicKey(validator.Key[:]); key.Equal(s.keys[2]) || key.Equal(s.keys[3]) {
				present++
			}
		}
		chainHeight = status.GetChainHeight()
		return err == nil && present == 2 && len(root.Validators) == 2
	})
	return chainHeight
}

// awaitPruning returns once no node of the bank has the state at a height, or the header after it.
func (s *storm) awaitPruning(chainHeight int64) {
	for i := range 4 {
		node := s.fullNode("bank", i)
		s.await("pruning", func() bool {
			status, err := node.RPC.Status(s.ctx)
			_, gone := node.Module.Status(link.At(s.ctx, chainHeight), &modulev1.StatusRequest{})
			return err == nil && gone != nil && status.SyncInfo.EarliestBlockHeight > chainHeight+1
		})
	}
}
