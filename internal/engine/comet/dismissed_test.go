package comet_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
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
