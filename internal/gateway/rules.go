package gateway

import (
	"context"
	"sync"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
)

// refuseEarlyForms keeps an operation that the ledger's rules cannot read from spoiling its batch.
func (g *gateway) refuseEarlyForms(ctx context.Context, entries []submit.Entry) {
	early := func(e *submit.Entry) bool { return e.Failure == nil && e.Op.Rules() > g.access.Load().rules }
	// The app may have seen the upgrade at another gateway.
	level := sync.OnceValue(func() *ferryv1.Failure { return g.levelNow(ctx) })
	for i := range entries {
		if e := &entries[i]; early(e) {
			if e.Failure = level(); early(e) {
				e.Failure = cause.Invalid("this needs rules %d: ask the admin of %s to run `ferry admin upgrade`",
					e.Op.Rules(), g.name)
			}
		}
	}
}
