package comet_test

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func TestANodeSignsNoBlockWhileItJudgesADismissal(t *testing.T) {
	var judge atomic.Pointer[func(bool)]
	c := newCluster(t, 1, func(_ int, cfg *comet.Config) {
		cfg.Sightings.AskForDismissal = func(_ context.Context, _ *registry.Registry, f func(bool)) { judge.Store(&f) }
		cfg.Sightings.AskSource = func(
			context.Context, *registry.Registry, string, route.TrustRoot, func(bool), func(),
		) {
		}
	})
	c.save(0)
	c.until("it has asked", func() bool { return judge.Load() != nil })
	(*judge.Load())(true)
	last := c.firstAnswer(0) + 1 // That one may have been signed already.
	if time.Sleep(10 * c.ledger.Interval()); c.firstAnswer(0) > last {
		t.Error("it makes blocks")
	}
	(*judge.Load())(false)
	c.save(0)
}

func TestANodeAsksNoSourceAboutBlocksThatAreAttested(t *testing.T) {
	var asked atomic.Int64
	world := ledgertest.NewWorld("port")
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		root := cfg.Genesis.Root
		cfg.Network, cfg.Ledger, cfg.Genesis = world.Network, world.Ledger, world.Genesis
		cfg.Genesis.Root, cfg.Contracts, cfg.Verifiers = root, world.Contracts, world.Verifiers
		cfg.BlockSteps, cfg.BlockBytes = world.BlockSteps, world.BlockBytes
		if cfg.KeepRelays(); node == 3 {
			cfg.Sightings.AskForDismissal = func(context.Context, *registry.Registry, func(bool)) {}
			cfg.Sightings.AskSource = func(
				context.Context, *registry.Registry, string, route.TrustRoot, func(bool), func(),
			) {
				asked.Add(1)
			}
		}
	})
	served := ledger.Node{Name: s.ledger.Nodes[0].Name, Address: s.ledger.Nodes[0].Address, Key: s.ledger.Nodes[0].Key}
	world.CallWorker(t, ledgertest.Ledger{Nodes: []ledger.Node{served}}, "port")
	s.stop(3)

	// It learns of each block as a node does that is catching up, but never before the attestation.
	var first, last int64
	decisions := map[int64][]byte{}
	s.follow(func(p *comet.Packet) [][]byte {
		switch kind := p.Kind(); {
		case p.From == 3 && kind == "report" && p.Height() > 0:
			first, last = cmp.Or(first, p.Height()), p.Height()
		case p.To != 3:
		case kind == "decision":
			decisions[p.Height()] = p.Raw
			return nil
		case kind == "attestation" && decisions[p.Height()] != nil:
			return [][]byte{p.Raw, decisions[p.Height()]}
		case kind == "prevote" || kind == "precommit":
			return nil
		}
		return [][]byte{p.Raw}
	})
	s.start(3)
	// It may have stopped with a decision in hand, and then asks about that block.
	s.await("it has begun", func() bool { return last > first+2 })
	asked.Store(0)
	s.await("it follows for longer than a question lasts", func() bool { return last > first+50 })
	if asked.Load() > 0 {
		t.Error("it has asked")
	}
	s.heal()
	s.until("it asks about a block that it helps to attest", func() bool { return asked.Load() > 0 })
}
