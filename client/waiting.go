package client

import (
	"context"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// maxWaitingBytes is where a worker stops reading offers ahead.
	maxWaitingBytes = 64 << 20
	// The pairs that wait share lapTime, well within the default stall limit, but each has leastTurn.
	lapTime   = 5 * time.Second
	leastTurn = time.Second
	// callerTurnEvery spaces the extra turns, of one offer, for the caller that has waited longest.
	callerTurnEvery = 250 * time.Millisecond
	// Calls may turn slow at any time, so a run is only as long as it must be to make up for a handler's cost for each
	// run: shortRun offers, or shortRun times that cost in work. A cost under freeRun needs no making up for.
	shortRun = 8
	freeRun  = 50 * time.Microsecond
	// maxTimedPairs is where the pairs' speeds are forgotten.
	maxTimedPairs = 1 << 16
)

// waiting holds the offers of one stream that the worker has yet to vote on. Pairs take turns, so that no pair's
// first call stalls behind another's backlog. See journal/offer-window.md.
type waiting struct {
	// filled is raised when there are offers, and drained when there may be room for more.
	filled, drained wake.Signal

	mu    sync.Mutex
	pairs map[pairName]*waitingPair
	turns []*waitingPair
	bytes int
	// height is that of the last run.
	height uint64
	// served has each caller's last turn, and callerTurn is when the last extra one ended.
	served     map[string]time.Time
	callerTurn time.Time
	extra      bool
	speeds     map[pairName]speed
	// taken is the pair of the last run.
	taken pairName
}

// speed is what the handler has shown on one pair, which says nothing of another.
type speed struct {
	// perOffer rises at once and falls by halves, since a few quick calls may be chance.
	perOffer time.Duration
	// timed counts the offers that it rests on. No run is longer.
	timed int
	// perRun is the time of its quickest run. Each slower run of one offer may double it.
	perRun time.Duration
}

type waitingPair struct {
	name pairName
	runs []*ferryv1.Run
}

func newWaiting() *waiting {
	return &waiting{
		filled: wake.NewSignal(), drained: wake.NewSignal(), pairs: map[pairName]*waitingPair{},
		served: map[string]time.Time{}, speeds: map[pairName]speed{},
	}
}

func bytesOf(offers []*ferryv1.Offer) (size int) {
	for _, offer := range offers {
		size += len(offer.Payload) + callOverheadBytes
	}
	return size
}

// add takes in runs, and returns once there is room for more.
func (q *waiting) add(ctx context.Context, runs []*ferryv1.Run) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.turns) == 0 {
		q.callerTurn = time.Now()
	}
	for _, run := range runs {
		name := nameOf(run.Pair)
		p := q.pairs[name]
		if p == nil {
			p = &waitingPair{name: name}
			q.pairs[name], q.turns = p, append(q.turns, p)
		}
		if run.Restart {
			for _, void := range p.runs {
				q.bytes -= bytesOf(void.Offers)
			}
			p.runs = nil
		}
		p.runs, q.bytes, q.height = append(p.runs, run), q.bytes+bytesOf(run.Offers), run.Height
		wake.Raise(q.filled)
	}
	for q.bytes > maxWaitingBytes && ctx.Err() == nil {
		q.mu.Unlock()
		select {
		case <-q.drained:
		case <-ctx.Done():
		}
		q.mu.Lock()
	}
}

// next returns the offers whose turn it is. If there are none, it gives a height that no later run is below.
func (q *waiting) next(now time.Time) (run *ferryv1.Run, height uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.extra {
		q.extra, q.callerTurn = false, now
	}
	if now.Sub(q.callerTurn) >= callerTurnEvery {
		if p := q.longestUnserved(); p != nil {
			q.extra = true
			return q.take(p, 1, now), 0
		}
	}
	for run == nil && len(q.turns) > 0 {
		p := q.turns[0]
		if len(p.runs) > 0 {
			run = q.take(p, q.turnOffers(p), now)
		}
		q.turns[0], q.turns = nil, q.turns[1:]
		if len(p.runs) > 0 {
			q.turns = append(q.turns, p)
		} else {
			delete(q.pairs, p.name)
		}
	}
	if run == nil {
		clear(q.served)
	}
	return run, q.height
}

// longestUnserved keeps a caller of one lane from waiting for each lane of the others.
func (q *waiting) longestUnserved() (found *waitingPair) {
	for _, p := range q.turns {
		if len(p.runs) > 0 && (found == nil || q.served[p.name.from].Before(q.served[found.name.from])) {
			found = p
		}
	}
	return found
}

func (q *waiting) turnOffers(p *waitingPair) int {
	s := q.speeds[p.name]
	if s.timed == 0 {
		return 1
	}
	fitting := max(1, int(max(lapTime/time.Duration(len(q.turns)), leastTurn)/s.perOffer))
	needed := max(shortRun, int(shortRun*(s.perRun-freeRun)/s.perOffer))
	return min(fitting, needed, s.timed)
}

// take removes up to so many of a pair's first offers, as one run.
func (q *waiting) take(p *waitingPair, most int, now time.Time) *ferryv1.Run {
	first := p.runs[0]
	run := &ferryv1.Run{Pair: first.Pair, Round: first.Round, Restart: first.Restart, Height: first.Height}
	for len(p.runs) > 0 && len(run.Offers) < most {
		from := p.runs[0]
		count := min(len(from.Offers), most-len(run.Offers))
		run.Offers = append(run.Offers, from.Offers[:count]...)
		clear(from.Offers[:count])
		from.Offers, from.Restart = from.Offers[count:], false
		if len(from.Offers) == 0 {
			p.runs = p.runs[1:]
		}
	}
	q.served[p.name.from], q.taken, q.bytes = now, p.name, q.bytes-bytesOf(run.Offers)
	wake.Raise(q.drained)
	return run
}

// took notes the handler's time for so many offers of the last run.
func (q *waiting) took(spent time.Duration, offers int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.speeds) >= maxTimedPairs {
		clear(q.speeds)
	}
	if offers == 0 {
		return
	}
	s := q.speeds[q.taken]
	if offers == 1 {
		s.perRun *= 2
	}
	if s.perRun == 0 || spent < s.perRun {
		s.perRun = max(spent, 1)
	}
	if !q.extra {
		s.perOffer, s.timed = max(spent/time.Duration(offers), s.perOffer/2, 1), s.timed+offers
	}
	q.speeds[q.taken] = s
}
