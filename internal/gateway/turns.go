package gateway

import (
	"context"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
)

// takeTurn waits for room in turns, which has a value for each request that may stay long on the link to the ledger.
// Unless it fails, the caller must call done.
func (g *gateway) takeTurn(ctx context.Context, turns chan struct{}, whyFull string) (done func(), err error) {
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-time.After(readWait):
		return nil, cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, g.limits.Interval, whyFull))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// queryTurns makes queries queue at the gateway, where they hold up nothing else.
type queryTurns struct {
	all chan struct{}
	// byService has a chan struct{} for each registered service that has been asked.
	byService sync.Map
}

// beginQuery waits for one of a service's turns to run a query. Unless it fails, the caller must call done.
func (g *gateway) beginQuery(ctx context.Context, service string) (done func(), err error) {
	turns, _ := g.queries.byService.LoadOrStore(service, make(chan struct{}, maxServiceQueries))
	ownDone, err := g.takeTurn(ctx, turns.(chan struct{}), "too many queries of service "+service+" are in progress")
	if err != nil {
		return nil, err
	}
	allDone, err := g.takeTurn(ctx, g.queries.all, "too many queries are in progress")
	if err != nil {
		ownDone()
		return nil, err
	}
	return func() { allDone(); ownDone() }, nil
}
