package submit

import (
	"fmt"
	"maps"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

// A peerFlow is the calls to one peer.
type peerFlow struct {
	remoteFlow
	// Until closedUntil the ledger is taken to save no call to it.
	closedUntil time.Time
	// callees has the workers and slow services that the peer counts apart, which must not hold up the others (P5).
	callees map[string]*remoteFlow
	// inLineFor counts the calls in line for each service, and bytesInLine is the size of them all.
	inLineFor   map[string]int
	bytesInLine int
}

// begin counts a call in. A nil flow counts nothing.
func (f *remoteFlow) begin(size int, now time.Time) {
	if f != nil {
		f.enter(1, now)
		f.unsaved, f.begun = f.unsaved+1, now
		f.callBytes += (float64(size) - f.callBytes) / float64(min(f.ages.entered, sizedCalls))
	}
}

// answer takes a call out of the unsaved ones. If it is saved, it stays open.
func (f *remoteFlow) answer(saved bool) {
	if f == nil {
		return
	}
	if f.unsaved--; !saved {
		f.open--
	}
}

// lags reports whether the saved calls are over a least number, and far more than the peer has lately answered. That
// may be an outage, distance or an overload which the peer has been too slow to state, so it refuses no call by itself.
// But a ledger that is overloaded does better to spend its blocks on other peers.
func (f *remoteFlow) lags(least int, limits Limits) bool {
	return !f.heard.IsZero() && f.open-f.unsaved > max(least, f.passing(2*limits.longWait()))
}

func (f *remoteFlow) hear(q event.Queue, now time.Time, limits Limits) {
	open := int(q.Open) + f.unsaved
	if others := open + int(q.Passed) - f.open; others > 0 {
		f.ages.enter(others, now)
	}
	f.open = open
	f.take(reading{waiting: int(q.Waiting), passed: int(q.Passed)}, now, limits)
}

// hear takes one of a block's notices. That of the whole route comes after those of its callees.
func (p *peerFlow) hear(q event.Queue, now time.Time, limits Limits) {
	if q.Callee != "" {
		if p.callees == nil {
			p.callees = map[string]*remoteFlow{}
		}
		callee := entryOf(p.callees, q.Callee)
		callee.inLine, callee.named = p.inLineFor[q.Callee], now
		p.tell(callee, q, now, limits)
		return
	}
	p.remoteFlow.hear(q, now, limits)
	maps.DeleteFunc(p.callees, func(_ string, callee *remoteFlow) bool {
		// A callee that the peer does not name holds no calls, so it passes whatever the route does.
		if !callee.named.Equal(now) {
			p.tell(callee, event.Queue{Passed: q.Passed}, now, limits)
		}
		return callee.unsaved == 0 && now.Sub(callee.named) > calleeMemory
	})
}

// tell gives a callee a notice. Its calls go the route's way first.
func (p *peerFlow) tell(callee *remoteFlow, q event.Queue, now time.Time, limits Limits) {
	callee.hear(q, now, limits)
	callee.grant, callee.trip = p.grant, max(callee.trip, p.trip)
}

// discount follows a word from the peer that has made no notice. So few calls are open, and the peer holds any others.
func (p *peerFlow) discount(now time.Time) {
	p.remoteFlow.discount(now)
	for _, callee := range p.callees {
		callee.discount(now)
	}
}

func (f *remoteFlow) discount(now time.Time) {
	if f.isUntold(now) && f.open >= f.unsaved+leastTold {
		f.open, f.behind = f.unsaved+leastTold-1, false
		f.ages.restart(f.open, now)
	}
}

// countOutcomes takes a block's ended calls out of the flows that its notices, which were heard at the same time, have
// left out. A block gives no notice of a flow with only a few calls, so nothing else tells of the last ones.
// The outcomes also show a flow that is behind what timeouts other gateways' calls have.
func (a *admission) countOutcomes(block *ledgerv1.Block, now time.Time) error {
	if len(block.Outcomes) == 0 || len(a.scouts) == 0 && !a.needsOutcomes(now) {
		return nil
	}
	ended := map[*remoteFlow]int{}
	end := func(at event.Place, timeout time.Duration, saved time.Time) {
		if peer := a.peers[at.Peer]; peer != nil {
			for _, f := range [...]*remoteFlow{&peer.remoteFlow, peer.callees[at.Pair.To]} {
				if f.isUntold(now) {
					if ended[f]++; saved.After(f.heard) {
						f.discount(now)
					}
				}
				if timeout > 0 {
					f.noteTimeout(timeout, now)
				}
			}
		}
	}
	for outcome, err := range event.Outcomes(block.Outcomes) {
		if err != nil {
			return fmt.Errorf("outcomes of block %d: %w", block.Height, err)
		}
		timeout := time.Duration(outcome.TimeoutMs) * time.Millisecond
		saved := now.Add(-time.Duration(outcome.AgeMs) * time.Millisecond)
		end(outcome.Place, timeout, saved)
		a.scouts.end(&outcome, now)
		for leg := 1; outcome.Deal != nil && leg < len(outcome.Deal.Legs); leg++ {
			end(outcome.Deal.Place(leg), timeout, saved)
		}
	}
	for f, calls := range ended {
		f.open = max(f.unsaved, f.open-calls)
		// A call may end with no word from the peer, so this is a reading only if too few are left to be a queue.
		if f.open-f.unsaved <= leastTold {
			f.take(reading{passed: calls}, now, a.limits)
		}
	}
	return nil
}

// needsOutcomes spares most blocks of a busy ledger a pass over their outcomes.
func (a *admission) needsOutcomes(now time.Time) bool {
	for _, peer := range a.peers {
		if peer.isUntold(now) || peer.behind && peer.open > 0 {
			return true
		}
		for _, callee := range peer.callees {
			if callee.isUntold(now) {
				return true
			}
		}
	}
	return false
}

// isUntold reports whether a flow has saved calls, and has had no notice at this time. A nil flow has none.
func (f *remoteFlow) isUntold(now time.Time) bool {
	return f != nil && f.open > f.unsaved && !f.heard.Equal(now)
}
