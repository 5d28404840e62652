package comet_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
)

func TestASlowNodeSendsItsRelayAwayAndSaysThatItIsLate(t *testing.T) {
	var slow atomic.Bool
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		cfg.Disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if node == 3 && slow.Load() && op.Kind == errorfs.OpFileSyncData {
				<-time.After(500 * time.Millisecond)
			}
			return nil
		}))
	})
	s.settle()
	var late, saidLate bool
	s.drop(func(p *comet.Packet) bool {
		if p.From == 3 && p.Kind() == "report" {
			late = bytes.Contains(p.Raw, []byte(`"late":true`))
			saidLate = saidLate || late
		}
		return false
	})
	relay := s.dial(s.layout.ProcessKey(s.network.Relays[0].Name), 3)
	// A node that falls further behind stops answering altogether, which on a busy machine may come first.
	s.until("the relay is sent away", func() bool {
		defer slow.Store(false)
		stream, err := relay.Carry(s.ctx)
		if err != nil {
			return false
		}
		defer stream.Close()
		for _ = stream.Send(&ledgerv1.CarryRequest{Echo: 1}); err == nil; slow.Store(true) {
			_, err = stream.Receive()
		}
		return strings.Contains(err.Error(), "slower than the others")
	})
	s.await("the node has said that it is late, and then that it is not", func() bool { return saidLate && !late })
}
