package host_test

import (
	"sync/atomic"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
)

func TestInfoTellsOfABlockThatIsSignedAndNotPublished(t *testing.T) {
	f := newFixture(t)
	var signed atomic.Uint64
	f.Stop()
	f.Configure = func(config *host.Config) { config.Stuck.Signed = signed.Load }
	f.Start()
	gateway := f.dial(f.world.Gateway)
	for _, want := range []bool{false, true} {
		info, err := gateway.Info(f.ctx, &ledgerv1.InfoRequest{})
		if f.must(err); info.Pending != want {
			t.Errorf("with block %d signed, the node says %v", signed.Load(), info)
		}
		signed.Store(info.Height + 1)
	}
}
