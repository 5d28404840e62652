package comet_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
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
