package gateway

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/documents"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/wake"
)

// levelEvery spaces the checks, which anyone with a wrong token can cause.
const levelEvery = 10 * time.Millisecond

// lagEvery spaces the checks that no request causes.
const lagEvery = time.Second

// leveling lets requests share a check that the gateway has followed its ledger to the end.
type leveling struct {
	// turn has a value during a check, and guards began, which is when the last successful one did.
	turn  chan struct{}
	began time.Time
}

// level returns once the registry and the clock may be relied on. That is at once while blocks have kept pace.
// After a pause or a cut, or on a slow link, those that come may be old.
func (g *gateway) level(ctx context.Context) *ferryv1.Failure {
	if g.feed.IsLevel() {
		return nil
	}
	return g.levelNow(ctx)
}

// levelNow returns once the gateway has every block that was final when it was called. A refusal for good that rests
// on the registry comes only after it.
func (g *gateway) levelNow(ctx context.Context) *ferryv1.Failure {
	asked, l := time.Now(), &g.leveling
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	defer context.AfterFunc(g.feed.WhileReached(), cancel)()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return g.unreachable()
	}
	if l.began.After(asked) {
		return nil
	}
	if g.feed.WhileReached().Err() != nil {
		return g.unreachable()
	}
	wake.Sleep(ctx, time.Until(l.began.Add(levelEvery)))
	began := time.Now()
	info, failure := read(ctx, g, 0, g.ledger.Info, &ledgerv1.InfoRequest{})
	if failure == nil {
		failure = g.catchUp(ctx)
	}
	if failure == nil {
		l.began = began
		g.feed.Confirm(info, began)
	}
	return failure
}

// watchLag ends the streams and waits of a gateway that gets blocks and yet cannot catch up, as it refuses new ones.
// They would otherwise fall ever further behind, and their apps would never turn to another gateway. If that does
// not help, it has the gateway stand aside.
func (g *gateway) watchLag(ctx context.Context) {
	for height, failures := g.feed.Height(), 0; wake.Sleep(ctx, lagEvery); {
		before := height
		if height = g.feed.Height(); height == before {
			_, _ = g.feed.Await(ctx, height+1) // A feed that stands still is for watchContact.
			continue
		}
		if g.level(ctx) == nil || g.outage.Load() != nil {
			failures = 0
			continue
		}
		// One failure may only mean that this process was paused.
		switch failures++; {
		case failures == 1, ctx.Err() != nil:
		case failures == 2:
			g.feed.EndWaits()
			g.log.Warn("cannot keep up with the ledger; ending streams and waits", "ledger", g.name)
		default:
			failures = 0
			wake.Raise(g.lagging)
		}
	}
}

// vet refuses the entries that the request's token may no longer be good for, and takes back a refusal that a later
// registry might not give. A request may have been long in arriving.
func (g *gateway) vet(ctx context.Context, entries []submit.Entry, company documents.Company) {
	level := g.level
	for i := range entries {
		if entries[i].Failure.GetCause() == ferryv1.Cause_CAUSE_NOT_PERMITTED {
			level = g.levelNow
		}
	}
	failure := level(ctx)
	if failure != nil {
		failure = level(ctx) // One failure may only mean that this process or a node was paused.
	}
	if failure == nil && grantOf(ctx).ended() != nil {
		failure = cause.Unavailable("the token has changed; send the request again")
	}
	g.refuseEarlyForms(ctx, entries)
	g.documents.Vouch(ctx, entries, company)
	for i := 0; failure != nil && i < len(entries); i++ {
		entries[i].Failure = failure
	}
}
