package comet_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// splitting returns a ledger whose nodes from one on write something else for an odd call, while differ is set.
func splitting(t *testing.T, from int, differ *atomic.Bool) *switchboard {
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		cfg.EmptyBlocks, cfg.Genesis.Services[0].Contract = false, "note"
		cfg.Contracts = map[string]contract.Contract{"note": {Send: func(ctx contract.Context, c contract.Call) error {
			if node >= from && differ.Load() && string(c.Payload) == "odd" {
				ctx.Set("odd", []byte{1})
			}
			return nil
		}}}
	})
	s.settle()
	differ.Store(true)
	return s
}

// compareNothing has the nodes decide blocks whatever their results, as they do beside nodes of 0.7.0.
func (s *switchboard) compareNothing() {
	s.follow(func(p *comet.Packet) [][]byte {
		if p.Kind() == "result" {
			return nil
		} else if p.Kind() == "report" {
			p.HideResults()
		}
		return [][]byte{p.Raw}
	})
	s.stop(s.all()...)
	s.start(s.all()...)
	s.settle()
}

func (c *cluster) submitOddCall() txn.Op {
	call := c.nextCall()
	call.Body = []byte("odd")
	c.submitAs(c.gatewayKey(), 0, call)
	return call
}

func (c *cluster) awaitBlame(node int) {
	c.t.Helper()
	var err error
	link := c.gateway(node)
	c.until("a node stops answering", func() bool {
		_, err = link.Info(c.ctx, &ledgerv1.InfoRequest{})
		return err != nil && strings.Contains(err.Error(), "keep every node's data")
	})
	if !strings.HasSuffix(err.Error(), "differ in the handlers of service pay") {
		c.t.Fatalf("node %d says: %v", node, err)
	}
}

func TestAValidatorThatIsOutvotedLateExitsAllTheSame(t *testing.T) {
	s := splitting(t, 3, new(atomic.Bool))
	s.compareNothing()
	s.stop(2)
	call := s.submitOddCall()
	s.awaitBlame(3)
	s.start(2)
	s.resend(0, call)
	s.until("node 3 exits", s.ended[3].Load)
	if said := fmt.Sprint(s.tryStop(3)); !strings.Contains(said, "the quorum that attested it") ||
		!strings.Contains(said, "service pay") {
		t.Errorf("it ended with: %s", said)
	}
}

// Promise 1: nodes 2 and 3 get a program that writes something else for the second call.
func TestValidatorsThatSplitKeepTheirDataAndComeBack(t *testing.T) {
	var differ atomic.Bool
	s := splitting(t, 2, &differ)
	s.compareNothing()
	call := s.submitOddCall()
	for _, restarts := range []bool{true, false} {
		for _, node := range s.all() {
			s.awaitBlame(node)
		}
		if s.stop(s.all()...); restarts {
			s.start(s.all()...)
		}
	}
	differ.Store(false)
	s.twins = true // the two sign the block again, with the other result
	for _, node := range []int{2, 3} {
		s.check(os.Rename(s.data(node), s.data(node)+".aside"))
		s.check(os.Rename(s.watermark(node), s.watermark(node)+".aside"))
	}
	s.start(s.all()...)
	s.resend(0, call)
	s.audit(3, s.save(3))
}

// The runbook's way out where every node has one program: the call keeps the result that it had on the chosen node.
func TestValidatorsThatSplitGoOnFromTheDataOfOne(t *testing.T) {
	var differ atomic.Bool
	s := splitting(t, 2, &differ)
	s.compareNothing()
	call := s.submitOddCall()
	for _, node := range s.all() {
		s.awaitBlame(node)
	}
	s.stop(s.all()...)
	differ.Store(false)
	s.twins = true // some sign the block again, with the other result
	for _, node := range s.all() {
		s.check(os.Rename(s.watermark(node), s.watermark(node)+".aside"))
	}
	s.restore(3, 0, 1, 2) // No node would now come to the result that node 3 has.
	s.start(s.all()...)
	client := s.gateway(0)
	s.until("the call is sent again", func() bool {
		_, results, err := client.Transact(s.ctx, call)
		if err == nil && results[0].Code != event.Known {
			t.Fatalf("the restored ledger has lost the call: %+v", results[0])
		}
		return err == nil
	})
	s.audit(3, s.save(3))
}

func TestAValidatorThatIsOutvotedCopiesTheBlockAndKeepsItsSeat(t *testing.T) {
	s := splitting(t, 3, new(atomic.Bool))
	for range 2 * comet.MostOutvoted {
		odd := s.nextCall()
		odd.Body = []byte("odd")
		s.saveOnceTaken(0, odd)
		s.audit(3, s.saveOnceTaken(3, s.nextCall()))
	}
	s.stop(0)
	s.audit(3, s.saveOnceTaken(3, s.nextCall()))
}

func TestAValidatorThatWasOutvotedSaysSoAfterBlocksOnWhichItAgreed(t *testing.T) {
	s := splitting(t, 3, new(atomic.Bool))
	saysSo := func(node int) bool {
		routes, err := s.gateway(node).Routes(s.ctx, new(ledgerv1.RoutesRequest))
		return err == nil && slices.ContainsFunc(routes.Troubles, func(report *ledgerv1.TroubleReport) bool {
			return report.Kind == ledgerv1.Trouble_TROUBLE_OUTVOTED_NODE
		})
	}
	// A node that is behind may copy the block without running it.
	s.until("the odd node reports it", func() bool {
		odd := s.nextCall()
		odd.Body = []byte("odd")
		s.saveOnceTaken(0, odd)
		s.audit(3, s.saveOnceTaken(3, s.nextCall()))
		return saysSo(3)
	})
	if saysSo(0) {
		t.Error("a node of the quorum reports it too")
	}
}

// saveOnceTaken sends a call until it is saved. An odd node that has lost a round may refuse it in its turn.
func (c *cluster) saveOnceTaken(node int, call txn.Op) (height uint64) {
	c.t.Helper()
	client := c.gateway(node)
	c.until("a call is saved", func() bool {
		at, results, err := client.Transact(c.ctx, call)
		if err != nil || results[0].Code == event.Full {
			return false
		} else if results[0].Code.Refusal() || results[0].Index != uint64(c.sent) {
			c.t.Fatalf("call %d through node %d: %+v", c.sent, node, results[0])
		}
		height = cmp.Or(results[0].SavedHeight, at)
		return true
	})
	return height
}

func TestValidatorsThatWouldSplitDecideOtherBlocks(t *testing.T) {
	s := splitting(t, 2, new(atomic.Bool))
	odd := s.nextCall()
	odd.Key, odd.Body, odd.Lane = "odd", []byte("odd"), 1
	s.sent-- // It is never saved.
	client := s.gateway(0)
	s.until("the odd call is refused", func() bool {
		_, results, err := client.Transact(s.ctx, odd)
		return err == nil && strings.Contains(results[0].Detail, "quarantined")
	})
	s.save(0)
}

func TestASoundServiceIsNotQuarantinedForTheKeysThatAnotherHasTaken(t *testing.T) {
	onward := contract.Request{To: contract.Address{Ledger: "port", Service: "pay"}, Lane: 7}
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		sound := cfg.Genesis.Services[0]
		sound.Name, sound.Contract = "sound", "sound"
		cfg.EmptyBlocks, cfg.Genesis.Services = false, append(cfg.Genesis.Services, sound)
		cfg.Genesis.Services[0].Contract = "fickle"
		cfg.Contracts = map[string]contract.Contract{
			"fickle": {Send: func(ctx contract.Context, c contract.Call) (err error) {
				if node >= 2 && string(c.Payload) == "odd" {
					_, err = ctx.Send(onward)
				}
				return err
			}},
			"sound": {Send: func(ctx contract.Context, _ contract.Call) error {
				call, err := ctx.Send(onward)
				ctx.Set("escrow/"+call.Key, []byte{1})
				return err
			}},
		}
	})
	s.settle()
	odd, good := s.nextCall(), s.nextCall()
	odd.Body, odd.Lane, good.Service = []byte("odd"), 1, "sound"
	client := s.gateway(0)
	var results []event.Result
	s.until("the odd call is refused", func() bool {
		var err error
		_, results, err = client.Transact(s.ctx, odd, good)
		return err == nil && strings.Contains(results[0].Detail, "quarantined")
	})
	if results[1].Code.Refusal() {
		t.Errorf("the sound service's call is refused: %+v", results[1])
	}
}

// A proposer that lies can do the same, and so can a result that a quorum had by chance and cannot make again.
func TestValidatorsThatSplitInABlockWhichIsDecidedAllTheSameGoOn(t *testing.T) {
	s := splitting(t, 2, new(atomic.Bool))
	s.compareNothing()
	s.submitOddCall()
	s.awaitBlame(0)
	_, wrong := s.gateway(0).Info(s.ctx, &ledgerv1.InfoRequest{})
	openbug.Shows(t, "A contract that is not deterministic can still halt its ledger", wrong)
}

// saveUntilOutvoted saves calls that a node runs differently from the others, until it exits.
// It must show only their blocks.
func (c *cluster) saveUntilOutvoted(node int) {
	c.t.Helper()
	odd := c.gateway(node)
	for !c.ended[node].Load() {
		saved := c.saveOnceTaken(0, c.nextCall())
		var shown *ledgerv1.Block
		c.until("the odd node has the block, or stops", func() bool {
			request := &ledgerv1.FollowRequest{
				From: saved, To: saved, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF},
			}
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			_ = odd.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error { // It is asked again.
				shown = cmp.Or(response.GetBlock(), shown)
				return nil
			})
			return shown != nil || c.ended[node].Load()
		})
		if shown != nil && event.CommitmentOf(shown) != event.CommitmentOf(c.blocks(0, saved, saved)[0]) {
			c.t.Fatalf("the odd node published its own block %d", saved)
		}
	}
}
