package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
)

// takeTurn waits for room in turns, which has a value for each request that may stay long on the link to the ledger.
// Unless it fails, the caller must call done.
func (g *gateway) takeTurn(ctx context.Context, turns chan struct{}, whyFull string) (done func(), _ *ferryv1.Failure) {
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-time.After(readWait):
		return nil, cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, g.limits.Interval, whyFull)
	case <-ctx.Done():
		return nil, cause.Unavailable("the request ended before its turn")
	}
}

// takeTurns waits for one of a requester's own turns, and then for one of all, so that a flood queues behind itself.
func (g *gateway) takeTurns(
	ctx context.Context, own, all chan struct{}, what string,
) (done func(), failure *ferryv1.Failure) {
	ownDone, failure := g.takeTurn(ctx, own, "too many "+what+" of the token are in progress")
	if failure != nil {
		return nil, failure
	}
	allDone, failure := g.takeTurn(ctx, all, "too many "+what+" are in progress")
	if failure != nil {
		ownDone()
		return nil, failure
	}
	return func() { allDone(); ownDone() }, nil
}

// readInTurn is read for a request of which one app may have thousands, each slow to answer.
func readInTurn[Request any, Response interface{ GetHeight() uint64 }](
	ctx context.Context, g *gateway, minHeight uint64,
	method func(context.Context, Request) (Response, error), req Request,
) (res Response, failure *ferryv1.Failure) {
	own := grantOf(ctx).reads
	done, failure := g.takeTurns(ctx, own, g.lookups.alone, "reads")
	if failure != nil {
		return res, failure
	}
	return readWithTurns(ctx, g, minHeight, method, req, own, done)
}

// readWithTurns is read for a caller that has its turns, which done gives up. Each further try waits for turns again,
// so a read that the ledger cannot answer keeps no other out.
func readWithTurns[Request any, Response interface{ GetHeight() uint64 }](
	ctx context.Context, g *gateway, minHeight uint64,
	method func(context.Context, Request) (Response, error), req Request, own chan struct{}, done func(),
) (Response, *ferryv1.Failure) {
	done = sync.OnceFunc(done)
	defer done()
	tried := false
	return read(ctx, g, minHeight, func(ctx context.Context, req Request) (none Response, _ error) {
		release := done
		if tried {
			var failure *ferryv1.Failure
			if release, failure = g.takeTurns(ctx, own, g.lookups.alone, "reads"); failure != nil {
				return none, errors.New(failure.Message)
			}
		}
		tried = true
		defer release()
		return method(ctx, req)
	}, req)
}

// readForWorker is read for a stream of offers. That waits for as long as its turn takes, and for room to send them.
func readForWorker[Request any, Response interface{ GetHeight() uint64 }](
	ctx context.Context, g *gateway, minHeight uint64,
	method func(context.Context, Request) (Response, error), req Request,
) (res Response, _ *ferryv1.Failure) {
	ended := func() *ferryv1.Failure { return cause.Unavailable("the request ended before its turn") }
	own := grantOf(ctx).inboxReads
	for {
		if !awaitTurn(ctx, own) {
			return res, ended()
		} else if holderOf(ctx).HasRoom() {
			break
		}
		if <-own; awaitRoom(ctx) != nil {
			return res, ended()
		}
	}
	defer func() { <-own }()
	if !awaitTurn(ctx, g.inboxReads) {
		return res, ended()
	}
	defer func() { <-g.inboxReads }()
	return read(ctx, g, minHeight, method, req)
}

// awaitTurn puts a value in turns, unless ctx ends first.
func awaitTurn(ctx context.Context, turns chan struct{}) bool {
	select {
	case turns <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// queryTurns makes queries queue at the gateway, where they hold up nothing else.
type queryTurns struct {
	all chan struct{}
	// byService has a chan struct{} for each registered service that has been asked.
	byService sync.Map
}

// beginQuery waits for one of a service's turns to run a query. Unless it fails, the caller must call done.
func (g *gateway) beginQuery(ctx context.Context, service string) (done func(), failure *ferryv1.Failure) {
	turns, _ := g.queries.byService.LoadOrStore(service, make(chan struct{}, maxServiceQueries))
	serviceDone, failure := g.takeTurn(ctx, turns.(chan struct{}),
		"too many queries of service "+service+" are in progress")
	if failure != nil {
		return nil, failure
	}
	tokenDone, failure := g.takeTurns(ctx, grantOf(ctx).queries, g.queries.all, "queries")
	if failure != nil {
		serviceDone()
		return nil, failure
	}
	return func() { tokenDone(); serviceDone() }, nil
}
