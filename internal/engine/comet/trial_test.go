package comet_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

// liar is the node whose messages these tests change.
const liar = 3

func withSend(cfg *comet.Config, send func(contract.Context, contract.Call) error) {
	cfg.Contracts = map[string]contract.Contract{"own": {Send: send}}
	cfg.Genesis.Services = slices.Clone(cfg.Genesis.Services)
	cfg.Genesis.Services[0].Contract = "own"
	cfg.Genesis.Versions = registry.Versions{Rules: broker.NewestRules}
}

// R9
func TestAProposalIsTriedWhateverItsDraftSaid(t *testing.T) {
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) {
		withSend(cfg, func(contract.Context, contract.Call) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		})
	})
	s.settle()
	forger, forged := comet.NewForger(s.config(liar)), map[int64]bool{}
	s.drop(func(p *comet.Packet) bool {
		if p.From == liar && p.Kind() == "proposal" && forger.DropLimits(p) {
			forged[p.Height()] = true
		}
		return false
	})
	const calls = 300
	client := s.gateway(0)
	for tried := 0; tried < 3; {
		var ops []txn.Op
		for range calls {
			ops = append(ops, s.nextCall())
		}
		height, results, err := client.Transact(s.ctx, ops...)
		s.check(err)
		if !slices.ContainsFunc(results, func(r event.Result) bool { return r.Code == event.Full }) {
			t.Fatalf("block %d ran all %d slow handlers", height, calls)
		}
		s.locked(func() {
			if forged[int64(height)] {
				tried++
			}
		})
	}
}

// gated is a ledger whose Send handler, on some nodes, waits for the test at the key "slow".
type gated struct {
	*switchboard
	closed, stuck, leaving [4]atomic.Bool
	// lives counts each node's stops, which end its waits as the end of a process would.
	lives   [4]atomic.Int32
	results chan event.Result
}

func newGated(t *testing.T) *gated {
	g := &gated{results: make(chan event.Result, 1)}
	g.switchboard = newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		life := g.lives[node].Load()
		withSend(cfg, func(_ contract.Context, call contract.Call) error {
			alive := func() bool { return g.lives[node].Load() == life && t.Context().Err() == nil }
			for call.Key == "slow" && g.closed[node].Load() && alive() {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		cfg.Stuck = host.Stuck{
			Dir:     filepath.Dir(cfg.Watermark),
			Tell:    func(run string) { g.stuck[node].Store(run != "") },
			Restart: func(string) { g.leaving[node].Store(true) },
		}
	})
	g.settle()
	return g
}

// hang sends the call, and returns once these nodes are stuck in it. The others run it to its end.
func (g *gated) hang(nodes ...int) {
	for _, node := range nodes {
		g.closed[node].Store(true)
	}
	client, call := g.gateway(0), g.nextCall()
	call.Key = "slow"
	go func() {
		for g.ctx.Err() == nil {
			if _, results, err := client.Transact(g.ctx, call); err == nil {
				g.results <- results[0]
				return
			}
		}
	}()
	for _, node := range nodes {
		g.until(fmt.Sprint("node ", node, " is stuck"), g.stuck[node].Load)
	}
}

// orderFrom signs the order that a stuck node names.
func (g *gated) orderFrom(node int) []byte {
	routes, err := g.gateway(node).Routes(g.ctx, &ledgerv1.RoutesRequest{})
	g.check(err)
	target := txn.Target{Network: g.network.Name, Ledger: g.ledger.Name}
	return skip.Encode(skip.Decode(routes.GetStuckOrder())[0].Sign(target, g.key(g.layout.AdminKey("bank"))))
}

func (g *gated) give(node int, order []byte) error {
	link, err := directory.Dial(g.ledger.Nodes[node], g.key(g.layout.AdminKey("bank")))
	g.check(err)
	defer link.Close()
	_, err = link.Skip(g.ctx, &memberv1.SkipRequest{Order: order})
	return err
}

// restart does what a node asks its process for. Its handler is let go only once it is stopping.
func (g *gated) restart(node int) {
	g.until(fmt.Sprint("node ", node, " asks to restart"), g.leaving[node].Load)
	stopped := make(chan error)
	go func() { stopped <- g.tryStop(node) }()
	client := g.gateway(node)
	g.until("it has closed its port", func() bool {
		_, err := client.Info(g.ctx, &ledgerv1.InfoRequest{})
		return err != nil
	})
	g.lives[node].Add(1)
	g.check(<-stopped)
	g.leaving[node].Store(false)
	g.start(node)
}

// agreeOn checks the call's result, and that the honest nodes hold one attested history past it.
func (g *gated) agreeOn(want event.Code) {
	var got event.Result
	g.until("the call has a result", func() bool { return len(g.results) > 0 })
	if got = <-g.results; got.Code != want {
		g.t.Fatalf("the call's result is %+v, want code %v", got, want)
	}
	if want != event.Saved {
		g.sent--
	}
	height := g.save(0)
	for node := range liar {
		g.firstAnswer(node)
		g.audit(node, height)
	}
}

// R23. One honest node and the liar have finished the handler, and the liar then signs nothing and leaves the order out
// of its proposals.
func TestAnOrderDecidesAHeightThatOnlySomeHaveFinished(t *testing.T) {
	g := newGated(t)
	forger := comet.NewForger(g.config(liar))
	g.hang(1, 2)
	g.drop(func(p *comet.Packet) bool {
		if p.From == liar && p.Kind() == "proposal" {
			forger.DropLimits(p)
		}
		return p.From == liar && (p.Kind() == "signature" || p.Kind() == "precommit")
	})
	order := g.orderFrom(1)
	for node := range liar {
		g.check(g.give(node, order))
	}
	g.restart(1)
	g.restart(2)
	g.agreeOn(event.Declined)
}

// R23. Two honest nodes and the liar have decided the block, and it lacks the signature of the slow node, which has the
// order.
func TestAnOrderChangesNothingOnceANodeHasSigned(t *testing.T) {
	g := newGated(t)
	g.drop(func(p *comet.Packet) bool {
		return p.From == liar && (p.Kind() == "signature" || p.Kind() == "attestation")
	})
	g.hang(2)
	order := g.orderFrom(2)
	for node := range 2 {
		if err := g.give(node, order); err == nil || !strings.Contains(err.Error(), "already signed") {
			t.Fatalf("node %d has signed the block, and answers the order with %v", node, err)
		}
	}
	g.check(g.give(2, order))
	g.closed[2].Store(false)
	g.agreeOn(event.Saved)
}

// R23
func TestANodeThatIsStuckWithoutTheOrderLeavesItsRunForTheDecidedBlock(t *testing.T) {
	g := newGated(t)
	g.hang(0, 1, 2, 3)
	order := g.orderFrom(0)
	for _, node := range []int{0, 1, 3} {
		g.check(g.give(node, order))
		g.restart(node)
	}
	g.restart(2)
	g.agreeOn(event.Declined)
}
