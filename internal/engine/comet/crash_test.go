package comet_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// blockSteps are a block's messages, in order.
var blockSteps = []string{"draft", "proposal", "prevote", "precommit", "signature"}

func whenIdle(_ int, cfg *comet.Config) { cfg.EmptyBlocks = false }

// settle returns once every node answers, and has saved a call.
func (c *cluster) settle() {
	for _, node := range c.all() {
		c.firstAnswer(node)
	}
	c.save(0)
}

// cutPowerAt submits an operation, and stops every node in the middle of its block. One step of that block
// has then reached node 0 alone, and no later step has reached anybody.
func (s *switchboard) cutPowerAt(step, key string, op txn.Op) {
	var height int64
	senders := map[int]bool{}
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && s.draftsNewCall(p) {
			height = p.Height()
		}
		if height == 0 || p.Lane != 0 || p.Height() != height {
			return false
		}
		if p.Kind() == step {
			senders[p.From] = true
			return p.To != 0
		}
		return !slices.Contains(blockSteps[:slices.Index(blockSteps, step)], p.Kind())
	})
	s.submitAs(key, 0, op)
	s.await("the block reaches its "+step, func() bool {
		return len(senders) >= 3 || len(senders) > 0 && slices.Index(blockSteps, step) < 2
	})
	s.stop(s.all()...)
	for _, node := range s.all() {
		comet.LoseUnsyncedLog(s.data(node), s.lastSigned(node))
		history := filepath.Join(s.data(node), "ledger", "history")
		info, err := os.Stat(history)
		s.check(err)
		s.check(os.Truncate(history, info.Size()-1))
	}
	s.heal()
}

// resend sends a call that may have been saved already. Either way it must have the next index.
func (c *cluster) resend(node int, call txn.Op) {
	c.t.Helper()
	client := c.gateway(node)
	c.until("a call is sent again", func() bool {
		_, results, err := client.Transact(c.ctx, call)
		if err == nil &&
			(results[0].Index != uint64(c.sent) || results[0].Code != event.Saved && results[0].Code != event.Known) {
			c.t.Fatalf("call %d through node %d: %+v", c.sent, node, results[0])
		}
		return err == nil
	})
}

// Promises 1 and 6: three nodes go on without the one that knew most, and that one then agrees with them.
func TestPowerCutAtEachStepOfABlock(t *testing.T) {
	t.Parallel()
	for _, step := range blockSteps {
		t.Run(step, func(t *testing.T) {
			s := newSwitchboard(t, 4, nil)
			s.settle()
			call := s.nextCall()
			s.cutPowerAt(step, s.gatewayKey(), call)
			s.start(1, 2, 3)
			s.resend(1, call)
			s.start(0)
			s.firstAnswer(0)
			s.stop(3)
			s.audit(0, s.save(0))
		})
	}
}

// R14: from the precommits on, the rotation is decided or locked, and the old set must still attest it.
func TestPowerCutInARotationsBlock(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"precommit", "signature"} {
		t.Run(step, func(t *testing.T) {
			s := newSwitchboard(t, 4, whenIdle)
			s.settle()
			set := slices.Clone(s.ledger.Validators)
			for node := range set {
				var err error
				set[node], err = s.layout.Successor(s.ledger, set[node])
				s.check(err)
			}
			s.save(1)
			s.save(2)
			change := registry.Change{Rotate: new(s.network.TrustRoot(s.ledger, set))}
			s.cutPowerAt(step, s.layout.AdminKey("bank"), txn.Op{Kind: txn.Admin, Body: change.Encode()})
			s.start(1, 2, 3)
			s.save(1)
			s.start(0)
			if rotations := s.audit(0, s.save(0)); rotations > 1 || rotations == 0 && step == "signature" {
				t.Errorf("the history has %d rotations", rotations)
			}
		})
	}
}

// Node 3 only seems well. The other two have node 2's prevote, and wait for its precommit.
// It has lost its log, so it must work its way there again.
func TestAValidatorThatLostItsLogGoesOnFromItsPrevote(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	silent := func(p *comet.Packet) bool { return p.From == 3 && p.Kind() != "report" && p.Kind() != "ping" }
	precommitted := false
	s.drop(func(p *comet.Packet) bool {
		precommitted = precommitted || p.From == 0 && p.Kind() == "precommit" && p.ForNothing()
		return silent(p) || p.To == 2 && (p.Kind() == "prevote" || p.Kind() == "precommit") && p.ForNothing()
	})
	s.await("the silent node's round comes", func() bool { return precommitted })
	s.awaitStuckVote(2)
	s.stop(2)
	s.check(os.RemoveAll(s.data(2)))
	s.drop(silent)
	s.start(2)
	s.audit(2, s.save(2))
}

// Node 2 loses its data while node 3 is down, and the other two cannot decide the block in hand without it.
func TestAValidatorThatLostItsDataFinishesTheBlockInHand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lost func(p *comet.Packet) bool
		last string
	}{
		"nobody has its two votes": {func(p *comet.Packet) bool {
			return (p.Kind() == "prevote" || p.Kind() == "precommit") && (p.From == 3 || p.From == 2) ||
				p.Kind() == "ask"
		}, "precommit"},
		"it alone saw the decision": {func(p *comet.Packet) bool {
			return p.Kind() == "precommit" && (p.From == 3 || p.From == 2) || p.Kind() == "decision" ||
				p.Kind() == "ask"
		}, "signature"},
		"it signed the block without a precommit": {func(p *comet.Packet) bool {
			vote := p.Kind() == "prevote" || p.Kind() == "precommit"
			return vote && p.To == 2 || p.Kind() == "precommit" && p.From == 3 || p.To < 2 && p.Kind() == "decision" ||
				p.From < 2 && p.Kind() == "ask"
		}, "signature"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwitchboard(t, 4, nil)
			s.settle()
			var height int64
			sent := false
			s.drop(func(p *comet.Packet) bool {
				if height == 0 && s.draftsNewCall(p) {
					height = p.Height()
				}
				if height == 0 || p.Lane != 0 || p.Height() != height {
					return false
				}
				sent = sent || p.From == 2 && p.Kind() == test.last
				return test.lost(p)
			})
			call := s.nextCall()
			s.submitAs(s.gatewayKey(), 0, call)
			s.await("node 2 sends its "+test.last, func() bool { return sent })
			s.stop(2, 3)
			s.check(os.RemoveAll(s.data(2)))
			s.drop(func(p *comet.Packet) bool { return p.From == 3 })
			s.start(2)
			s.resend(2, call)
			s.audit(2, s.save(2))
		})
	}
}

// R3: neither the last block before the stop nor a proposal that it cut short gives a new call its time.
func TestAnIdleLedgerThatRestartsSavesNoCallAtAStaleTime(t *testing.T) {
	s := newSwitchboard(t, 4, whenIdle)
	s.settle()
	call := s.nextCall()
	s.cutPowerAt("proposal", s.gatewayKey(), call)
	stopped := time.Now()
	s.until("the ledger's time is stale", func() bool { return time.Since(stopped) > 2*time.Second })
	started := time.Now()
	s.start(s.all()...)
	s.resend(0, call)
	found, err := s.gateway(0).Lookup(s.ctx,
		&ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: "pay", Key: call.Key}}})
	s.check(err)
	for _, height := range []uint64{found.GetCalls()[0].GetSavedHeight(), s.save(1)} {
		if saved := s.blocks(0, height, height)[0].GetTimeUnixMs(); saved < started.UnixMilli() {
			t.Errorf("a ledger that started at %d saved a call at %d", started.UnixMilli(), saved)
		}
	}
}
