package submit

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A flow's room takes its calls for one queue. But pairs take turns at their peer, and all the open calls may be behind
// one that hangs, or on a few pairs. Only a call on another pair can show that. So a flow with no room still lets a
// scout go each second, and two more for each that ends with no sign of a queue. A pair sends none while one of its own
// is late. See journal/scouts.md.

// scoutEvery is also the time in which half of a flow's spare passes lapse.
const scoutEvery = time.Second

// passes is how many scouts a flow may send, as of a time.
type passes struct {
	left int
	at   time.Time
}

func (p *passes) renew(now time.Time) {
	if lapses := now.Sub(p.at) / scoutEvery; lapses > 0 {
		p.left, p.at = max(1, p.left>>lapses), now
	}
}

type scout struct {
	pair scoutedPair
	flow *remoteFlow
	// index is zero until it is saved. It is late after due.
	index uint64
	due   time.Time
}

type scoutedPair struct {
	peer string
	route.Pair
}

// scouts has those of each pair that have not ended, in order.
type scouts map[scoutedPair][]*scout

// mayScout takes a pass for the first call of a line, if that may have one. A deal never does.
func (a *admission) mayScout(l *callLine, full *remoteFlow, now time.Time) bool {
	w := l.calls.first()
	if full.passes.renew(now); full.passes.left == 0 || w.op.Deal || a.unheard.has(l.callee.Ledger) {
		return false
	}
	pair := scoutedPair{l.callee.Ledger, route.Pair{From: w.op.Service, To: l.callee.Service, Lane: l.lane}}
	if out := a.scouts[pair]; len(out) > 0 && now.After(out[0].due) {
		return false
	}
	unqueued := max(l.peer.trip, full.trip, (sourceSteps+1)*a.limits.saving()) + shortWait
	pair.From = strings.Clone(pair.From)
	w.scout = &scout{pair: pair, flow: full, due: now.Add(min(unqueued, timeoutOf(&w.op)/2))}
	a.scouts[pair] = append(a.scouts[pair], w.scout)
	full.passes.left--
	return true
}

// answer takes the ledger's reply to a call. One that is not newly saved shows nothing.
func (s scouts) answer(sent *scout, r *Reply) {
	if sent == nil {
		return
	} else if r.Code == event.Saved {
		sent.index = r.Index
		return
	}
	sent.flow.passes.left++
	s.forget(sent.pair, func(other *scout) bool { return other == sent })
}

func (s scouts) end(outcome *event.Outcome, now time.Time) {
	s.forget(scoutedPair{outcome.Peer, outcome.Pair}, func(sent *scout) bool {
		ended := sent.index == outcome.Index
		if ended && !now.After(sent.due) && outcome.Reason != contract.Expired && outcome.Reason != contract.Stalled {
			sent.flow.passes.renew(now)
			sent.flow.passes.left += 2
		}
		return ended
	})
}

func (s scouts) forget(pair scoutedPair, is func(*scout) bool) {
	if out := slices.DeleteFunc(s[pair], is); len(out) > 0 {
		s[pair] = out
	} else {
		delete(s, pair)
	}
}

// lapse forgets the pairs whose scouts have long been late, as one that is deferred may be for days.
func (s scouts) lapse(now time.Time) {
	maps.DeleteFunc(s, func(_ scoutedPair, out []*scout) bool { return now.Sub(out[0].due) > calleeMemory })
}
