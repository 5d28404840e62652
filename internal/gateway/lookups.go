package gateway

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// lookupReads is how many of a token's shared reads may be in flight. Look-ups that come meanwhile join the next.
	lookupReads = 4
	// lookupCalls keeps a read of the largest results within what a ledger answers.
	lookupCalls = 60
)

// lookups are the turns of all tokens. alone has a value for each read in turn, and archived for those of them that
// wait for the archive.
type lookups struct{ alone, archived chan struct{} }

// sharedLookups lets a token's concurrent look-ups by key share a request to the ledger, which costs far more than
// the records in it. A look-up that comes alone waits for nothing, and none waits for another token's large blocks.
type sharedLookups struct {
	slots chan struct{}
	mu    sync.Mutex
	// next is the read that has not begun, if there is one with room.
	next *sharedRead
}

type sharedRead struct {
	req     ledgerv1.LookupRequest
	done    chan struct{}
	res     *ledgerv1.LookupResponse
	failure *ferryv1.Failure
	// archived says that some answer is in the archive, so each look-up must be made again alone.
	archived bool
}

func newLookups() *lookups {
	return &lookups{alone: make(chan struct{}, maxReads), archived: make(chan struct{}, maxReads/2)}
}

// lookup returns a call's record, and the height that it was read at.
func (g *gateway) lookup(
	ctx context.Context, ref *ledgerv1.CallRef, minHeight uint64,
) (*ferryv1.CallStatus, uint64, *ferryv1.Failure) {
	var r *sharedRead
	var place int
	// What might fail or wait on its own account must not take others with it.
	alone := ref.Pair != nil || minHeight > g.feed.Height() || g.mayBeSearchedFor(ref.Key)
	if !alone {
		r, place = g.share(&grantOf(ctx).lookups, ref)
	}
	// A read is refused whole, perhaps for another's call, such as one whose block is lost.
	if alone || r.archived || len(r.req.Calls) > 1 && r.failure.GetRetry() == ferryv1.Retry_RETRY_NEVER {
		r, place = &sharedRead{}, 0
		r.req.Calls = append(r.req.Calls, ref)
		r.res, r.failure = readInTurn(ctx, g, minHeight, g.lookupOnNodes(r), &r.req)
		if r.archived {
			r.res, r.failure = g.lookupInArchive(ctx, ref, minHeight)
		}
	}
	if r.failure.GetCause() == ferryv1.Cause_CAUSE_UNAVAILABLE && g.submitter.HasUnheard() {
		return nil, 0, cause.Unavailable("ledger " + g.name + " cannot tell that it lacks a call until every peer " +
			"has answered since its cold start, or else cannot be reached")
	} else if r.failure != nil {
		return nil, 0, r.failure
	}
	if len(r.res.Calls) != len(r.req.Calls) {
		return nil, 0, cause.Unavailable("the ledger gave no record")
	}
	return r.res.Calls[place], r.res.Height, nil
}

// lookupOnNodes is the ledger's Lookup for a read that waits for no archive, and notes whether it would have to.
func (g *gateway) lookupOnNodes(
	r *sharedRead,
) func(context.Context, *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	r.req.WithoutArchive = true
	return func(ctx context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
		res, err := g.ledger.Lookup(ctx, req)
		r.archived = connect.CodeOf(err) == connect.CodeOutOfRange
		return res, err
	}
}

// lookupInArchive waits as long as a proof does, while the ledger is in reach. The node keeps what it has read by then,
// so the app's next attempt gets further.
func (g *gateway) lookupInArchive(
	ctx context.Context, ref *ledgerv1.CallRef, minHeight uint64,
) (*ledgerv1.LookupResponse, *ferryv1.Failure) {
	done, failure := g.takeTurns(ctx, grantOf(ctx).archiveReads, g.lookups.archived, "reads of the archive")
	if failure != nil {
		return nil, failure
	}
	defer done()
	allDone, failure := g.takeTurn(ctx, g.lookups.alone, "too many reads are in progress")
	if failure != nil {
		return nil, failure
	}
	defer allDone()
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	defer context.AfterFunc(g.feed.WhileReached(), cancel)()
	req := &ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{ref}}
	res, failure := readUntilDone(ctx, g, minHeight, g.ledger.Lookup, req)
	if failure != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		failure = cause.Unavailable("the archive of ledger " + g.name + " has not given the call's block in time")
	}
	return res, failure
}

// mayBeSearchedFor reports whether a key is dated so long ago that the ledger may read many old blocks for it.
func (g *gateway) mayBeSearchedFor(key string) bool {
	dateMs, dated := txn.KeyDate(key)
	return dated && dateMs < g.feed.LedgerTimeMs()-limit.KeyLag.Milliseconds()
}

// share returns a finished read that includes ref. The first to join a read makes it.
func (g *gateway) share(l *sharedLookups, ref *ledgerv1.CallRef) (r *sharedRead, place int) {
	l.mu.Lock()
	if l.next == nil || len(l.next.req.Calls) == lookupCalls {
		l.next = &sharedRead{done: make(chan struct{})}
	}
	r, place = l.next, len(l.next.req.Calls)
	r.req.Calls = append(r.req.Calls, ref)
	l.mu.Unlock()
	if place > 0 {
		<-r.done
		return r, place
	}

	// The others' answers must not depend on whether the first still wants its own.
	ctx, cancel := context.WithTimeout(g.life, readWait)
	defer cancel()
	defer close(r.done)
	hasSlot := awaitTurn(ctx, l.slots)
	l.mu.Lock()
	if l.next == r {
		l.next = nil
	}
	l.mu.Unlock()
	hasTurn := awaitTurn(ctx, g.lookups.alone)
	r.res, r.failure = readWithTurns(ctx, g, 0, g.lookupOnNodes(r), &r.req, l.slots, func() {
		if hasTurn {
			<-g.lookups.alone
		}
		if hasSlot {
			<-l.slots
		}
	})
	return r, 0
}
