package comet_test

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
)

// Promise 1: nodes 2 and 3 get a program that writes something else for the second call.
func TestValidatorsThatSplitKeepTheirDataAndComeBack(t *testing.T) {
	var differ atomic.Bool
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		cfg.EmptyBlocks, cfg.Genesis.Services[0].Contract = false, "note"
		cfg.Contracts = map[string]contract.Contract{"note": {Send: func(ctx contract.Context, c contract.Call) error {
			if node >= 2 && differ.Load() && string(c.Payload) == "odd" {
				ctx.Set("odd", []byte{1})
			}
			return nil
		}}}
	})
	s.settle()
	differ.Store(true)
	call := s.nextCall()
	call.Body = []byte("odd")
	s.submitAs(s.gatewayKey(), 0, call)
	for _, node := range s.all() {
		var err error
		link := s.gateway(node)
		s.until("a node stops answering", func() bool {
			_, err = link.Info(s.ctx, &ledgerv1.InfoRequest{})
			return err != nil && strings.Contains(err.Error(), "keep every node's data")
		})
		if !strings.HasSuffix(err.Error(), "differ in the handlers of service pay") {
			t.Fatalf("node %d says: %v", node, err)
		}
	}
	for _, node := range s.all() {
		s.stop(node)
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
