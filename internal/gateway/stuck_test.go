package gateway

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/gateway/submit"
)

// The file of the ledger's validators is written under a lock that probes need.
func TestAProbeThatOutlastsItsTimeLimitTurnsAppsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := LimitsFor(1000, 1<<20, time.Second, 0)
		g := newGateway(Config{Ledger: "port", Limits: limits}, nil, slog.New(slog.DiscardHandler))
		g.ready, g.metrics = func(bool) {}, newMetrics(g.feed, nil)
		g.submitter = submit.New(submit.Config{Limits: limits, Logger: g.log, Key: make([]byte, 64)})
		for _, takes := range []time.Duration{5 * time.Second, 10 * time.Second} {
			_ = g.unlessStuck(func() error {
				time.Sleep(takes)
				away := g.feed.WhileReached().Err() != nil && strings.Contains(g.unreachable().Message, "disk")
				if away != (takes > behindWait) {
					t.Errorf("%v into a probe, apps are turned away: %v", takes, away)
				}
				return nil
			})
		}
	})
}
