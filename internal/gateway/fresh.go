package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
)

// floor is the last block that the gateway has reported, from its feed or from a read. No answer may be older, so
// what an app has heard is never missing from a later one. Answers from the ledger go through read, and those from
// the feed or the registry come after catchUp.
func (g *gateway) floor() uint64 { return max(g.feed.Height(), g.lastRead.Load()) }

// catchUp waits for the feed to reach the floor.
func (g *gateway) catchUp(ctx context.Context) *ferryv1.Failure {
	floor := g.floor()
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if _, err := g.feed.Await(ctx, floor); err != nil {
		return cause.Unavailable(fmt.Sprintf("the gateway may have answered from block %d of ledger %s, and has "+
			"followed it only to block %d", floor, g.name, g.feed.Height()))
	}
	return nil
}

// read asks the ledger, and takes no answer older than minHeight or than the floor.
func read[Request any, Response interface{ GetHeight() uint64 }](ctx context.Context, g *gateway, minHeight uint64,
	method func(context.Context, Request) (Response, error), req Request,
) (Response, *ferryv1.Failure) {
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	return readUntilDone(ctx, g, minHeight, method, req)
}

// readUntilDone is read for as long as the context lasts.
func readUntilDone[Request any, Response interface{ GetHeight() uint64 }](
	ctx context.Context, g *gateway, minHeight uint64,
	method func(context.Context, Request) (Response, error), req Request,
) (res Response, failure *ferryv1.Failure) {
	minHeight = max(minHeight, g.floor())
	failure = g.unreachable()
	retry := wake.Backoff{First: firstRetry, Most: lastRetry}
	for ctx.Err() == nil {
		res, err := method(ctx, req)
		switch {
		case err == nil && res.GetHeight() >= minHeight:
			for last := g.lastRead.Load(); last < res.GetHeight(); last = g.lastRead.Load() {
				g.lastRead.CompareAndSwap(last, res.GetHeight())
			}
			if g.witness != nil {
				return res, g.catchUp(ctx) // The feed has only blocks that are noted.
			}
			return res, nil
		case err == nil:
			failure = cause.Unavailable(fmt.Sprintf("ledger %s answers from block %d, before block %d", g.name,
				res.GetHeight(), minHeight))
		case ledger.Refusal(err):
			return res, readRefusal(err)
		case errors.As(err, new(*ledger.WithheldError)):
			// An app that turned to another gateway would take the input to another node.
			return res, cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, time.Second, err.Error())
		}
		retry.Wait(ctx)
	}
	return res, failure
}

func (g *gateway) unreachable() *ferryv1.Failure {
	if reason := g.outage.Load(); reason != nil {
		return cause.Unavailable(*reason)
	}
	return cause.Unavailable(g.cannotReach())
}

func readRefusal(err error) *ferryv1.Failure {
	if failure := archiveFailure(err); failure != nil {
		return failure
	}
	switch connect.CodeOf(err) {
	case connect.CodeNotFound:
		return cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "%v", err)
	case connect.CodeFailedPrecondition:
		return cause.Final(ferryv1.Cause_CAUSE_CONTRACT, "%v", err)
	case connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return cause.Unavailable("the ledger refuses this gateway")
	default:
		return cause.Invalid("%v", err)
	}
}
