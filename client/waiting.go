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
	// The pairs that wait share lapTime, well within the default stall limit. Each has one run, and begins none after
	// longestTurn.
	lapTime     = 5 * time.Second
	longestTurn = 250 * time.Millisecond
	// The caller that has waited longest may go ahead of its turn every aheadEvery, and for one part in aheadParts of
	// the time.
	aheadEvery = 250 * time.Millisecond
	aheadParts = 8
	// A run may be planned to take leastRunTime, however many pairs wait.
	leastRunTime = time.Second
	// Runs that slow pairs try in vain may add one part in trialParts to the time.
	trialParts = 16
	// Runs that end a stretch may take one part in stretchParts of the time.
	stretchParts = 4
	// maxSpeeds is where the pairs' speeds are forgotten.
	maxSpeeds = 1 << 16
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
	// served has each caller's last run, and aheadAt is when one may next go ahead.
	served  map[string]time.Time
	aheadAt time.Time
	// inHand is the last run until the next is asked for, and takenAt is when it was taken.
	inHand  *ferryv1.Run
	takenAt time.Time
	// turnTook is the time that the first of turns has had, and ahead says that it went ahead.
	turnTook time.Duration
	ahead    bool
	speeds   map[pairName]speed
	// tryAt is when a slow pair may next try a longer run.
	tryAt time.Time
	// stretchAt is when a pair may next try a stretch.
	stretchAt time.Time
}

type waitingPair struct {
	name   pairName
	runs   []*ferryv1.Run
	offers int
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
			p.runs, p.offers = nil, 0
		}
		p.offers += len(run.Offers)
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
	if q.inHand != nil {
		q.turnTook, q.inHand = q.turnTook+now.Sub(q.takenAt), nil
	}
	for len(q.turns) > 0 {
		p, share := q.turns[0], q.share()
		if len(p.runs) > 0 && q.turnTook <= min(share, longestTurn) {
			s := q.speeds[p.name]
			if s.stretch.untried && now.Before(q.stretchAt) {
				s.stretch.length, s.stretch.untried = 0, false
				q.speeds[p.name] = s
			}
			return q.take(p, s.nextLength(share, !now.Before(q.tryAt)), now), q.height
		}
		q.endTurn(now)
	}
	clear(q.served)
	return nil, q.height
}

func (q *waiting) share() time.Duration { return lapTime / time.Duration(max(len(q.turns), 1)) }

// took notes the handler's time for a run.
func (q *waiting) took(run *ferryv1.Run, spent time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.speeds) >= maxSpeeds {
		clear(q.speeds)
	}
	if len(run.Offers) == 0 {
		return
	}
	name := nameOf(run.Pair)
	s := q.speeds[name]
	if p := q.pairs[name]; p != nil {
		s.stretch.sees(len(q.turns), p.offers)
	}
	stretched := s.stretch.length > 0
	s = s.after(spent, len(run.Offers))
	q.speeds[name] = s
	if stretched {
		if s.stretch.length == 0 {
			q.stretchFailed(name, spent)
		}
		return
	}
	added, share := spent-s.single, q.share()
	inVain := s.length > 1 && spent > leastRunTime && (s.further > min(share, s.single/2) || added > 2*share)
	if next := q.takenAt.Add(trialParts * min(added, lapTime)); inVain && next.After(q.tryAt) {
		q.tryAt = next
	}
}

// stretchFailed holds back the other pairs' trials. If the calls have turned slow, each stretched pair begins anew.
func (q *waiting) stretchFailed(failed pairName, spent time.Duration) {
	q.stretchAt = q.takenAt.Add(spent + (stretchParts-1)*min(spent, lapTime))
	if spent <= lapTime {
		return
	}
	for name, s := range q.speeds {
		if name == failed || s.stretch.length > 0 {
			q.speeds[name] = speed{stretch: stretch{failures: s.stretch.failures}}
		}
	}
}

// busyWith returns a ballot with no votes for the run that has been in hand since this time, or nil.
func (q *waiting) busyWith(since time.Time) *ferryv1.Ballot {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.inHand == nil || q.takenAt.After(since) {
		return nil
	}
	return &ferryv1.Ballot{Pair: q.inHand.Pair, Round: q.inHand.Round}
}

func (q *waiting) endTurn(now time.Time) {
	p := q.turns[0]
	if q.ahead {
		q.aheadAt = now.Add(max(aheadEvery, (aheadParts-1)*q.turnTook))
	}
	q.turns[0], q.turns, q.turnTook, q.ahead = nil, q.turns[1:], 0, false
	if len(p.runs) > 0 {
		q.turns = append(q.turns, p)
	} else {
		delete(q.pairs, p.name)
	}
	if len(q.turns) > 1 && !now.Before(q.aheadAt) {
		q.aheadAt, q.ahead = now.Add(aheadEvery), q.advanceLongestUnserved()
	}
}

// advanceLongestUnserved keeps a caller of one lane from waiting for each lane of the others. It reports whether
// that changes the order.
func (q *waiting) advanceLongestUnserved() bool {
	found := 0
	for i, p := range q.turns {
		if q.served[p.name.from].Before(q.served[q.turns[found].name.from]) {
			found = i
		}
	}
	p := q.turns[found]
	copy(q.turns[1:], q.turns[:found])
	q.turns[0] = p
	return found > 0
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
	p.offers -= len(run.Offers)
	q.served[p.name.from], q.inHand, q.takenAt, q.bytes = now, run, now, q.bytes-bytesOf(run.Offers)
	wake.Raise(q.drained)
	return run
}
