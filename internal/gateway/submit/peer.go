package submit

import (
	"fmt"
	"maps"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

// A peerFlow is the calls to one peer, from admission until their receipt. The ledger's blocks give its readings, and
// count the saved calls of all gateways and handlers.
type peerFlow struct {
	remoteFlow
	// callees has the workers and slow services that the peer counts apart, which must not hold up the others (P5).
	callees map[string]*remoteFlow
}

type remoteFlow struct {
	flow
	// unsaved is the part of the open calls that no block has counted yet.
	unsaved int
}

// enter counts a call in. A nil flow counts nothing.
func (f *remoteFlow) enter(size int, now time.Time) {
	if f != nil {
		f.flow.enter(size, now)
		f.unsaved++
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
	return !f.heard.IsZero() && f.open-f.unsaved > max(least, f.pace.passing(2*limits.longWait()))
}

func (f *remoteFlow) hear(q event.Queue, now time.Time, limits Limits) {
	open := int(q.Open) + f.unsaved
	if others := open + int(q.Passed) - f.open; others > 0 {
		f.line.enter(others, now)
	}
	f.open = open
	f.read(now, reading{waiting: int(q.Waiting), passed: int(q.Passed)}, limits)
}

// hear takes one of a block's notices. That of the whole route comes after those of its callees.
func (p *peerFlow) hear(q event.Queue, now time.Time, limits Limits) {
	if q.Callee != "" {
		if p.callees == nil {
			p.callees = map[string]*remoteFlow{}
		}
		callee := entryOf(p.callees, q.Callee)
		if callee.heard.IsZero() {
			// Until a callee is named, its calls are the route's.
			callee.usual, callee.keptUp, callee.trip = p.usual, now, p.trip
		}
		callee.grant = p.grant
		callee.hear(q, now, limits)
		return
	}
	p.remoteFlow.hear(q, now, limits)
	maps.DeleteFunc(p.callees, func(_ string, callee *remoteFlow) bool {
		unnamed := !callee.heard.Equal(now)
		if unnamed {
			callee.grant, callee.keptUp = p.grant, now
			callee.hear(event.Queue{}, now, limits)
		}
		return unnamed && callee.unsaved == 0 && now.Sub(callee.moved) > calleeMemory
	})
}

// countOutcomes takes a block's ended calls out of the flows that its notices, which were heard at the same time, have
// left out. A block gives no notice of a flow with only a few calls, so nothing else tells of the last ones.
func (a *admission) countOutcomes(block *ledgerv1.Block, now time.Time) error {
	if len(block.Outcomes) == 0 || !a.hasUntold(now) {
		return nil
	}
	ended := map[*remoteFlow]int{}
	end := func(at event.Place) {
		if peer := a.peers[at.Peer]; peer != nil {
			for _, f := range [...]*remoteFlow{&peer.remoteFlow, peer.callees[at.Pair.To]} {
				if f.isUntold(now) {
					ended[f]++
				}
			}
		}
	}
	for outcome, err := range event.Outcomes(block.Outcomes) {
		if err != nil {
			return fmt.Errorf("outcomes of block %d: %w", block.Height, err)
		}
		end(outcome.Place)
		for leg := 1; outcome.Deal != nil && leg < len(outcome.Deal.Legs); leg++ {
			end(outcome.Deal.Place(leg))
		}
	}
	for f, calls := range ended {
		f.open = max(f.unsaved, f.open-calls)
		// A call may end with no word from the peer, so this is a reading only if too few are left to be a queue.
		if f.open-f.unsaved <= leastLimit/2 {
			f.read(now, reading{passed: calls}, a.limits)
		}
	}
	return nil
}

// hasUntold spares most blocks of a busy ledger a pass over their outcomes.
func (a *admission) hasUntold(now time.Time) bool {
	for _, peer := range a.peers {
		if peer.isUntold(now) {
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
