package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// ballotBytes is where a ballot or a request is cut, so that runs take turns on a slow link.
	ballotBytes = 128 << 10
	// The requests on their way have between these sizes in all, as much as the link carries in about uploadTime. Each
	// counts for at least leastVoteBytes, so that the votes of a busy worker gather.
	leastVotingBytes, maxVotingBytes = 256 << 10, 64 << 20
	leastVoteBytes                   = 32 << 10
	uploadTime                       = time.Second
	// While a request is on its way, the next gathers ballots for up to gatherFor. A request costs both ends as much as
	// dozens of votes do.
	gatherFor = 5 * time.Millisecond
	// signAfter is how long a run goes unanswered before that is worth a sign of life.
	signAfter = 50 * time.Millisecond
	// A shared copy gives signs more often, so that it is soon missed. Its gateway keeps them from the ledger.
	sharedSignEvery = 50 * time.Millisecond
)

// A ballotBox carries one stream's votes to its gateway, at the pace of the link.
type ballotBox struct {
	gateway service
	ballots chan sizedBallot
	// window is how many bytes may be on their way, and flying how many are.
	window, flying int
}

type sizedBallot struct {
	*ferryv1.Ballot
	size int
}

// delivery is the end of one request.
type delivery struct {
	size  int
	took  time.Duration
	final bool
	err   error
}

func newBallotBox(gateway service) *ballotBox {
	return &ballotBox{gateway: gateway, ballots: make(chan sizedBallot), window: leastVotingBytes}
}

// cast returns once all the votes are on their way, or ctx has ended.
func (b *ballotBox) cast(ctx context.Context, pair *ferryv1.Pair, round uint64, votes []*ferryv1.Vote) {
	for len(votes) > 0 && ctx.Err() == nil {
		count, size := 0, 0
		for ; count < len(votes) && size < ballotBytes; count++ {
			size += len(votes[count].Result) + callOverheadBytes
		}
		b.put(ctx, &ferryv1.Ballot{Pair: pair, Round: round, Votes: votes[:count]}, size)
		votes = votes[count:]
	}
}

func (b *ballotBox) put(ctx context.Context, ballot *ferryv1.Ballot, size int) {
	select {
	case b.ballots <- sizedBallot{ballot, size}:
	case <-ctx.Done():
	}
}

// send runs until ctx ends or a request fails.
func (b *ballotBox) send(ctx context.Context) error {
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delivered := make(chan delivery)
	var next gathering
	for {
		ballots, due, overdue := b.ballots, next.due, false
		if b.flying >= b.window {
			ballots, due = nil, nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case d := <-delivered:
			if d.err != nil {
				return d.err
			}
			b.learn(d)
		case first := <-ballots:
			next.gather(first, ballots)
		case <-due:
			overdue = true
		}
		if next.ballots != nil && (b.flying == 0 || overdue || next.size >= ballotBytes) {
			req, size := &ferryv1.VoteRequest{Ballots: next.ballots}, next.size
			next, b.flying = gathering{}, b.flying+max(size, leastVoteBytes)
			sending.Go(func() {
				select {
				case delivered <- b.deliver(ctx, req, size):
				case <-ctx.Done():
				}
			})
		} else if next.ballots != nil && next.due == nil {
			next.due = time.After(gatherFor)
		}
	}
}

// A gathering is the ballots of the next request.
type gathering struct {
	ballots []*ferryv1.Ballot
	size    int
	due     <-chan time.Time
}

// gather adds a ballot, and those that wait behind it.
func (g *gathering) gather(next sizedBallot, waiting <-chan sizedBallot) {
	for {
		if g.ballots, g.size = append(g.ballots, next.Ballot), g.size+next.size; g.size >= ballotBytes {
			return
		}
		select {
		case next = <-waiting:
		default:
			return
		}
	}
}

func (b *ballotBox) deliver(ctx context.Context, req *ferryv1.VoteRequest, size int) delivery {
	for began := time.Now(); ; {
		res, err := b.gateway.Vote(ctx, req)
		failure := failureOf(err)
		if failure.GetCause() != ferryv1.Cause_CAUSE_GATEWAY_FULL ||
			!wake.Sleep(ctx, max(minPause, retryAfter(failure))) {
			return delivery{size, time.Since(began), res.GetHeight() > 0, err}
		}
	}
}

func (b *ballotBox) learn(d delivery) {
	switch {
	case d.final:
		// Votes that have no stream at the gateway are answered with their block, which says nothing of the link.
		b.window = maxVotingBytes
	case d.took > uploadTime:
		b.window = max(b.window-d.size, leastVotingBytes)
	case b.flying >= b.window && d.size >= leastVoteBytes:
		b.window = min(b.window+d.size, maxVotingBytes)
	}
	b.flying -= max(d.size, leastVoteBytes)
}

// giveSigns tells a stream's gateway, until ctx ends, whenever a run has gone unanswered for a while. Other copies
// then leave its pairs alone (W2, W5).
func (w *work) giveSigns(ctx context.Context, gateway service, busy wake.Signal) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for listedAt := (time.Time{}); ; {
		select {
		case <-busy:
		case <-ctx.Done():
			return
		}
		for wake.Sleep(ctx, cmp.Or(w.heartbeat(), txn.SignEvery)) {
			sign, since := w.busyWith()
			if sign == nil {
				break
			}
			if time.Since(since) < signAfter {
				continue
			}
			req := &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{sign}}
			// A list may be long, and matters only once a run is slow.
			if min(time.Since(since), time.Since(listedAt)) >= txn.SignEvery {
				req.Hands, listedAt = w.listHands(), time.Now()
			}
			sending.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, defaultPatience)
				defer cancel()
				// One that fails is not worth repeating, since the next is due.
				_, _ = gateway.Vote(ctx, req)
			})
		}
	}
}

// heartbeat is how often the worker promises a sign, or zero.
func (w *work) heartbeat() time.Duration {
	if w.Shared {
		return sharedSignEvery
	}
	return 0
}

// busyWith returns a ballot with no votes for the oldest job, or for runs that are coming, or nil. A job that is void
// would keep a standby from the other pairs. A copy that shares has no standby, and must not seem silent.
func (w *work) busyWith() (sign *ferryv1.Ballot, since time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, jobs := range w.jobs {
		for _, j := range jobs {
			void := !j.voted && j.ctx.Err() != nil
			if (!void || w.Shared) && (sign == nil || j.came.Before(since)) {
				sign, since = &ferryv1.Ballot{Pair: j.Pair, Round: j.Round}, j.came
			}
		}
	}
	return cmp.Or(sign, w.coming), since
}
