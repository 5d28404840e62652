// Package tally counts how a ledger's calls end and how long they take, from the blocks that one node publishes.
//
// It is in memory, and starts empty with the process. Its cost follows the calls, and never the number of peers.
// See journal/tally.md.
package tally

import (
	"maps"
	"strings"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// mostFlows bounds the services that are told apart, since callers can make names up.
	mostFlows = 16384
	// streakLife is how long a run of rollbacks is remembered after its last call.
	streakLife = 10 * time.Minute
	// textBytes is as much as is kept of a rollback's text.
	textBytes = 200
)

// Tally is safe for concurrent use.
type Tally struct {
	mu               sync.Mutex
	sinceMs, sweptMs int64
	routes           map[end]*route
	services         map[end]*counts
	flows            map[flowName]*flow
	arrivals         arrivals
	// runs are those of the block in hand, and run is the last that was used.
	runs map[runName]*run
	run  *run
}

// end names a peer or an own service, in one direction.
type end struct {
	name     string
	incoming bool
}

type route struct {
	total counts
	hour  window
}

type flowName struct {
	peer   end
	callee string
}

type flow struct {
	minute window
	lastMs int64
	streak
}

// streak is the calls that have been rolled back since the last was executed. Those that were cancelled do not count.
type streak struct {
	length uint64
	reason contract.Reason
	text   []byte
}

// runName shares a block's memory.
type runName struct {
	flowName
	own string
}

// A run is a block's calls between one own service and one callee.
type run struct {
	runName
	counts
	streak
	// decidedMs is when the peer decided them, or zero.
	decidedMs int64
}

// New returns a tally that counts from now.
func New(now time.Time) *Tally {
	return &Tally{
		sinceMs: now.UnixMilli(), routes: map[end]*route{}, services: map[end]*counts{}, flows: map[flowName]*flow{},
		arrivals: arrivals{}, runs: map[runName]*run{},
	}
}

// Add counts a block. Only the services that are registered get counts of their own.
func (t *Tally) Add(block *ledgerv1.Block, now time.Time, registered func(service string) bool) {
	if len(block.GetOutcomes())+len(block.GetVerdicts())+len(block.GetOffers()) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addOutcomes(block)
	t.addVerdicts(block)
	t.arrivals.note(block)
	// A node that catches up publishes old blocks, and a ledger's time may be ahead.
	timeMs := min(block.GetTimeUnixMs(), now.UnixMilli())
	for _, r := range t.runs {
		if !registered(r.own) {
			r.own = ""
		}
		t.merge(r, timeMs)
	}
	clear(t.runs)
	t.run = nil
	if timeMs-t.sweptMs > hour.slotMs {
		t.sweep(timeMs)
	}
}

func (t *Tally) runOf(name runName, block *ledgerv1.Block) *run {
	if t.run != nil && t.run.runName == name {
		return t.run
	}
	if t.run = t.runs[name]; t.run == nil {
		t.run = &run{runName: name, decidedMs: block.GetTiming().GetAnsweredUnixMs()[name.peer.name]}
		t.runs[name] = t.run
	}
	return t.run
}

func (t *Tally) addOutcomes(block *ledgerv1.Block) {
	long, position := block.GetTiming().GetLongOutcomes(), uint64(0)
	for outcome, err := range event.Outcomes(block.GetOutcomes()) {
		if err != nil {
			return
		}
		r := t.runOf(runName{flowName{end{outcome.Peer, false}, outcome.Pair.To}, outcome.Pair.From}, block)
		r.end(outcome.Reason, outcome.Result)
		if position++; len(long) > 0 && long[0] == position-1 {
			long = long[1:]
			continue
		}
		if r.time(outcome.AgeMs); r.decidedMs != 0 {
			// The two ledgers' clocks may differ.
			back := min(max(0, block.GetTimeUnixMs()-r.decidedMs), outcome.AgeMs)
			r.split, r.thereMs, r.backMs = r.split+1, r.thereMs+outcome.AgeMs-back, r.backMs+back
		}
	}
}

func (t *Tally) addVerdicts(block *ledgerv1.Block) {
	for verdict, err := range event.Verdicts(block.GetVerdicts()) {
		if err != nil {
			return
		}
		r := t.runOf(runName{flowName{end{verdict.Peer, true}, verdict.Pair.To}, verdict.Pair.To}, block)
		r.end(verdict.Reason, verdict.Result)
		if len(t.arrivals) == 0 || verdict.WasPending {
			continue
		}
		if arrivedMs, known := t.arrivals.take(&verdict.Place); known {
			r.time(block.GetTimeUnixMs() - arrivedMs)
		}
	}
}

func (r *run) end(reason contract.Reason, text []byte) {
	if reason >= contract.Pending {
		return
	}
	switch r.reasons[reason]++; reason {
	case contract.Executed:
		r.length = 0
	case contract.Cancelled:
	default:
		r.streak = streak{r.length + 1, reason, text}
	}
}

func (t *Tally) merge(r *run, timeMs int64) {
	if t.routes[r.peer] == nil {
		t.routes[r.peer.clone()] = new(route)
	}
	t.routes[r.peer].total.add(&r.counts)
	t.routes[r.peer].hour.add(hour, timeMs, &r.counts)
	own := end{r.own, r.peer.incoming}
	if t.services[own] == nil {
		t.services[own.clone()] = new(counts)
	}
	t.services[own].add(&r.counts)

	f := t.flows[r.flowName]
	if f == nil && len(t.flows) >= mostFlows {
		return
	} else if f == nil {
		f = new(flow)
		t.flows[flowName{r.peer.clone(), strings.Clone(r.callee)}] = f
	}
	f.minute.add(minute, timeMs, &r.counts)
	if f.lastMs = timeMs; r.reasons[contract.Executed] > 0 {
		f.length = 0
	}
	if r.length > 0 {
		f.streak = streak{f.length + r.length, r.reason, append([]byte(nil), r.text[:min(len(r.text), textBytes)]...)}
	}
}

func (e end) clone() end { return end{strings.Clone(e.name), e.incoming} }

func (t *Tally) sweep(nowMs int64) {
	t.sweptMs = nowMs
	for _, r := range t.routes {
		r.hour.trim(hour, nowMs)
	}
	maps.DeleteFunc(t.flows, func(_ flowName, f *flow) bool {
		f.minute.trim(minute, nowMs)
		return len(f.minute) == 0 && (f.length == 0 || nowMs-f.lastMs > streakLife.Milliseconds())
	})
}

// Recent returns the last hour of each route, and the last minute of each flow.
func (t *Tally) Recent(now time.Time) *tallyv1.RecentResponse {
	t.mu.Lock()
	defer t.mu.Unlock()
	nowMs := now.UnixMilli()
	t.sweep(nowMs)
	recent := &tallyv1.RecentResponse{CoveredMs: min(nowMs-t.sinceMs, hour.slots*hour.slotMs), BoundsMs: boundsMs[:]}
	for peer, r := range t.routes {
		if len(r.hour) > 0 {
			recent.Routes = append(recent.Routes, r.message(peer, nowMs))
		}
	}
	for name, f := range t.flows {
		shown := &tallyv1.Flow{
			Peer: name.peer.name, Incoming: name.peer.incoming, Callee: name.callee, Minute: f.minute.sum().message(),
			Streak: f.length, Reason: uint32(f.reason), Text: f.text, AgoMs: nowMs - f.lastMs,
		}
		for i := range f.minute {
			shown.LongestMs = append(shown.LongestMs, f.minute[i].longestMs)
		}
		recent.Flows = append(recent.Flows, shown)
	}
	return recent
}

func (r *route) message(peer end, nowMs int64) *tallyv1.Route {
	shown := &tallyv1.Route{
		Peer: peer.name, Incoming: peer.incoming, Hour: r.hour.sum().message(),
		Calls: make([]uint64, hour.slots), RolledBack: make([]uint64, hour.slots), LongestMs: make([]int64, hour.slots),
	}
	for i := range r.hour {
		s := &r.hour[i]
		at := hour.slots - 1 - max(0, nowMs/hour.slotMs-s.number)
		shown.Calls[at], shown.LongestMs[at] = s.calls(), s.longestMs
		shown.RolledBack[at] = s.calls() - s.reasons[contract.Executed]
	}
	return shown
}
