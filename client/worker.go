package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// Worker serves the calls to a service whose contract is "worker". Unless Concurrency is over 1, Vote, Commit and the
// votes' Release functions never run at the same time. An error from Vote or Commit stops the worker and decides
// nothing.
//
// State that is shared between callers stays right if Vote only reserves, Release gives back, and Commit
// alone makes lasting changes. Reservations need not survive a crash: no vote of an earlier life, or of
// another copy of the worker, can take effect beside this one's unless Commit had seen it first. Shared changes that.
type Worker struct {
	// Service may be empty if the token has only one.
	Service string
	// Cursor is the one that Commit last stored, or nil for a worker that has never run.
	Cursor *ferryv1.Cursor
	// Vote returns one vote for each offer of the run, in order. It must do nothing irreversible: a call
	// may yet be rolled back, or be offered again. A vote may count on what Commit has seen, and on the
	// earlier votes of its own pair. It must hold whether or not other pairs' undecided calls run.
	//
	// The service's stall limit runs from when Vote gets the run. If that passes, the offers come again in short runs.
	// The first one stalls instead if it was alone, or if MaxRun is set. So before a call that may take long, Vote can
	// return the votes that it has, if that is one at least. It then gets the rest at once.
	Vote func(ctx context.Context, run *ferryv1.Run) ([]Vote, error)
	// Commit applies finalized decisions, which come in index order for each pair. It must store the
	// cursor in the same transaction as their effects; then none is lost or repeated in a crash. If two
	// copies could ever share the store, it applies only what Unapplied returns for the stored cursor.
	// One Commit runs at a time, and gets all the decisions that came during the last.
	Commit func(ctx context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error
	// CommitBytes, if set, leaves later decisions to the next Commit once one has so many bytes. It may be exceeded by
	// one of the gateway's responses. Without it, a Commit after a long one can get 32 MiB.
	CommitBytes int

	// MaxRun is the most offers in a run, up to 4,096. Set it if Vote pays a round trip for each run. If it is zero, a
	// run has as many as its pair answers in about a second, up to 64.
	MaxRun int
	// Concurrency is how many runs Vote may have at once, up to 4,096, each of another pair. If it is set, Vote's
	// context ends when its run has become void. What Vote then returns is only released, and the pair waits for that.
	//
	// Over 1, Vote also runs beside Commit and Release, so shared state needs a lock. That is why the default is one
	// run. Raise it if Vote waits for a database. See journal/paced-workers.md.
	Concurrency int
	// Shared deals the service's pairs among the copies that set it. That adds up their CPUs, and a
	// failed copy's pairs move within two seconds. It is off by default because reservations in memory are then unsafe.
	// Set it if a reservation is a row in the copies' common database, under the call's pair and index, that Vote
	// reuses and only Commit deletes. See docs/apps/workers.md and journal/crews.md.
	Shared bool
	// Early has Shared copies offered each call a block sooner, as other workers always are. Such a run is marked
	// Early, and its calls may never arrive, or arrive with other content, if their source is faulty or was put back.
	// It is off by default because a row must then be checked against the offer before it is reused, and may get no
	// verdict. Set it once Vote keeps the rules in docs/apps/workers.md. See journal/early-offers.md.
	Early bool
	// ReadsTerms says that Vote checks each leg against its offer's Deal.Terms. The other legs count on that, so
	// without it a vote that prepares or defers a leg with terms fails the deal.
	ReadsTerms bool
	// ReadsAttachments says that Vote heeds each offer's Attachments. Without it the worker is offered no call that has
	// any, and such a call stalls.
	ReadsAttachments bool
}

// Vote is a worker's answer to one offer.
type Vote struct {
	// Refuse rolls the call back.
	Refuse bool
	// Defer leaves the call pending, if its offer says that it is long. Commit then gets it as PENDING, and
	// must store what it has reserved. The call ends by Client.Complete, by a cancel or at its deadline, and Commit
	// gets that verdict too, with WasPending set and no payload.
	Defer bool
	// Prepare is the only way to accept an offer that has a Deal, and promises to commit it. Commit gets the leg as
	// PENDING, and must store what it has reserved. Later it gets the deal's verdict, with WasPending and the payload.
	Prepare bool
	// Result goes to the caller: the result, or the reason for refusing. A result that is over the terms
	// with the caller's ledger rolls its call back as failed, and such a reason is cut short.
	Result []byte
	// Attachments go with the result of a call that is executed, each once. Upload them first, or the call fails. So
	// does one that is deferred or prepared with any, or has over 16.
	Attachments []*Attachment
	// Release, if set, gives back what the vote reserved. It runs exactly once: just before Commit sees the
	// call's decision, before the call is offered again, when its early offer is void, or when Work returns. With a
	// Concurrency over 1 it runs just after that Commit, so that no Vote sees the stock as neither reserved nor taken.
	// A Vote may then see both. So if votes count on a deposit that is not final, Commit must itself stop them counting
	// it as it adds it to the stock.
	Release func()
}

// Unapplied takes the arguments of a Commit, and returns what is left of them for a store that has
// reached the stored cursor.
func Unapplied(decisions []*ferryv1.Decision, next, stored *ferryv1.Cursor) ([]*ferryv1.Decision, *ferryv1.Cursor) {
	passed := func(height uint64, position uint32) bool {
		return height < stored.GetHeight() || height == stored.GetHeight() && position < stored.GetPosition()
	}
	if passed(next.GetHeight(), next.GetPosition()) {
		return nil, stored
	}
	for len(decisions) > 0 && passed(decisions[0].Height, decisions[0].Position) {
		decisions = decisions[1:]
	}
	return decisions, next
}

// Work runs the worker until ctx ends, a handler fails or the gateway refuses for good. Unless they are Shared, the
// votes of one of several copies count at a time, and the others stand by. Every copy commits every decision.
func (c *Client) Work(ctx context.Context, worker Worker) error {
	if worker.Vote == nil || worker.Commit == nil {
		return errors.New("client: a worker needs both Vote and Commit")
	}
	if min(worker.MaxRun, worker.Concurrency) < 0 || max(worker.MaxRun, worker.Concurrency) > maxWorkerSetting {
		return fmt.Errorf("client: a worker's MaxRun and Concurrency are between 0 and %d", maxWorkerSetting)
	}
	w := c.newWork(ctx, worker)
	w.group.Go(func() error { return c.retry(w.ctx, w.followVerdicts) })
	w.group.Go(w.commitAll)
	w.group.Go(w.reportApplied)
	w.group.Go(func() error { return c.retry(w.ctx, w.followOffers) })
	defer w.reserved.releaseAll()
	return w.group.Wait()
}

const maxWorkerSetting = 4096

func (c *Client) newWork(ctx context.Context, worker Worker) *work {
	group, ctx := errgroup.WithContext(ctx)
	return &work{
		Worker: worker, client: c, ctx: ctx, group: group, turn: wake.NewSignal(),
		verdicts: make(chan *ferryv1.VerdictsResponse, maxUncommitted), unreported: wake.NewSignal(),
		read: worker.Cursor, applied: worker.Cursor, moved: make(chan struct{}), reserved: reservations{},
		jobs: map[pairName][]*job{}, decided: map[pairName]decision{}, over: map[pairName]uint64{},
		inHand: map[pairName]*job{}, outlived: map[pairName]*ferryv1.UnfinishedRun{},
	}
}

// work is a running worker.
type work struct {
	Worker
	client *Client
	// ctx outlives each stream.
	ctx   context.Context
	group *errgroup.Group
	// turn has a value when a job's turn may have come.
	turn       wake.Signal
	verdicts   chan *ferryv1.VerdictsResponse
	unreported wake.Signal

	// handling is held while a Release runs, and with a Concurrency of 1 while Vote or Commit does.
	handling sync.Mutex
	reserved reservations
	// failure is the first error of a handler, after which neither runs. The decisions of a failed Commit are
	// neither reserved nor applied, so a later vote would promise their stock again.
	failure error

	mu sync.Mutex
	// read is the cursor of the verdicts that have arrived, and applied that of those that Commit is done with.
	read, applied *ferryv1.Cursor
	// moved is closed and replaced when applied moves.
	moved chan struct{}
	// jobs has each pair's runs that are not answered yet.
	jobs map[pairName][]*job
	// waiting has those that are not begun, in order. inHand has those in progress, of this stream or an earlier one.
	waiting []*job
	inHand  map[pairName]*job
	// outlived has those that were in hand when a stream ended, until another begins.
	outlived map[pairName]*ferryv1.UnfinishedRun
	// runs counts those that have come.
	runs uint64
	// round is the last that a stream of offers sent, and lostGateway says that its gateway has failed.
	round       uint64
	lostGateway bool
	// coming is the sign to give while a large response is on its way.
	coming *ferryv1.Ballot
	// decided holds the latest decision of each pair that an offer might still trail. The last was read at offeredAt.
	decided   map[pairName]decision
	offeredAt uint64
	// over has a pair's round that is known to have ended, until its next begins.
	over map[pairName]uint64
}

// handle runs Vote or Commit for one who holds the lock on handling.
func (w *work) handle(handler func()) {
	if w.Concurrency > 1 {
		w.handling.Unlock()
		defer w.handling.Lock()
	}
	handler()
}

func nameOf(pair *ferryv1.Pair) pairName {
	return pairName{pair.GetFrom(), pair.GetTo(), pair.GetLane()}
}
