package comet_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/internal/engine/comet"
)

// After the absent validator's turn, a proposal is two syncs old when it leaves.
func TestOnSlowDisksAProposalIsNotRefusedForItsAge(t *testing.T) {
	var slow atomic.Bool
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) {
		cfg.Disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData {
				<-time.After(time.Second)
			}
			return nil
		}))
	})
	defer slow.Store(false)
	s.settle()
	s.stop(3)
	s.save(0)
	slow.Store(true)
	var from int64
	var places []string
	s.drop(func(p *comet.Packet) bool {
		if place, _ := p.Claim(); p.Kind() == "precommit" && from == 0 {
			from = p.Height() + 1
		} else if p.Kind() == "precommit" && p.Height() > from && !p.ForNothing() && strings.Contains(place, "/1 ") {
			places = append(places, place)
		}
		return false
	})
	s.await("a block is backed in a round 1", func() bool { return len(places) > 0 })
}
