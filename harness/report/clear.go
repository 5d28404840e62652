package report

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/record"
)

// source works on the calls that one ledger's clients made. Their pairs and routes are no other
// source's, so sources need nothing from each other.
type source struct {
	*Run
	number int
	calls  *record.Client
	trails []record.Trail
	clocks []clock
	// outages are the times at which several faults together left a ledger no quorum.
	outages []fault.Event

	floors []floor
	// stalled marks the calls that a stall excuses, and faulted those that a fault does.
	stalled, faulted []bool
	// catchUpUs is by the name of a fault or a hot entry.
	catchUpUs   map[string]int64
	tallies     []tally
	seconds     []Second
	lastHeardUs int64
}

func (s *source) analyse(spans []span) {
	s.floors, s.catchUpUs = make([]floor, s.calls.Len()), map[string]int64{}
	s.stalled, s.faulted = make([]bool, s.calls.Len()), make([]bool, s.calls.Len())
	stalling := map[uint32][]uint32{}
	for id, call := range s.calls.All() {
		s.floors[id.Number()] = floorOf(call.ScheduledUs, s.trails[id.Number()], &s.clocks[s.number],
			s.decider(call), 0)
		if call.Spec.StallMs > 0 {
			stalling[call.Pair] = nil
		}
	}
	for id, call := range s.calls.All() {
		if numbers, ok := stalling[call.Pair]; ok {
			stalling[call.Pair] = append(numbers, id.Number())
		}
	}
	for pair, numbers := range stalling {
		s.excuseStalls(pair, numbers)
	}
	// Faults of ledgers go first, so that the calls they held are not put down to a relay's too.
	for _, ofLedgers := range []bool{true, false} {
		for _, event := range slices.Concat(s.Events, s.outages) {
			if event.StartUs != 0 && event.Excuses() == ofLedgers {
				s.excuseFault(event)
			}
		}
	}
	s.tally(spans)
}

func (s *source) destination(call *record.Call) int { return int(s.Plan.Pairs[call.Pair].To) }

// decider is the destination's clock, as it runs for the call.
func (s *source) decider(call *record.Call) *clock {
	if !s.Plan.Services[s.Plan.Pairs[call.Pair].ToService].Worker {
		return &s.clocks[s.destination(call)]
	}
	voting := s.clocks[s.destination(call)]
	voting.votes = true
	return &voting
}

// during reports whether any of a call's floor falls in a stretch of time.
func (s *source) during(number uint32, stretch span) bool {
	return s.calls.Call(number).ScheduledUs <= stretch.end && s.floors[number].endUs >= stretch.start
}

// clear is the rule for which calls the latency figures cover.
func (s *source) clear(number uint32) bool {
	call := s.calls.Call(number)
	return !s.stalled[number] && !s.faulted[number] && call.Spec.Behaviour&app.Defer == 0 &&
		int64(call.TimeoutMs)*1000 >= 2*(s.floors[number].endUs-call.ScheduledUs)
}

// excuseStalls marks the calls of a pair whose floor meets a stall or its backlog. A stall holds the
// calls that reach the destination by the block that ends it, and has drained when they are all heard.
// The numbers are the pair's calls in order, so their floors rise.
func (s *source) excuseStalls(pair uint32, numbers []uint32) {
	heardBy := make([]int64, len(numbers))
	latest := int64(0)
	for i, number := range numbers {
		if call := s.calls.Call(number); !call.Resolved() {
			latest = never
		} else {
			latest = max(latest, call.HeardUs)
		}
		heardBy[i] = latest
	}
	var stretches []span
	for _, number := range numbers {
		stall, ok := s.stall(number)
		if !ok {
			continue
		}
		held := sort.Search(len(numbers), func(i int) bool { return s.floors[numbers[i]].decidedUs > stall.end })
		drainedUs := max(heardBy[held-1], stall.end)
		stretches = append(stretches, span{stall.start, drainedUs})
		if hot := s.Plan.HotFlow(int(pair)); hot >= 0 {
			s.caughtUp(s.Plan.Hot[hot].Name, stall.end, drainedUs)
		}
	}
	slices.SortFunc(stretches, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for _, number := range numbers {
		for len(stretches) > 0 && stretches[0].end < s.calls.Call(number).ScheduledUs {
			stretches = stretches[1:]
		}
		s.stalled[number] = len(stretches) > 0 && s.during(number, stretches[0])
	}
}

// stall returns when a call held its pair, if it did: until the block that decided it, from no
// earlier than it could have arrived or than its script asks.
func (s *source) stall(number uint32) (span, bool) {
	call, trail := s.calls.Call(number), s.trails[number]
	from, to := &s.clocks[s.number], s.decider(call)
	if call.Spec.StallMs == 0 || trail.Saved == 0 || trail.Decided < 2 {
		return span{}, false
	}
	deadlineMs := from.blocks[trail.Saved-1].TimeMs + int64(call.TimeoutMs)
	if trail.Reason == contract.Expired && to.blocks[trail.Decided-2].TimeMs > deadlineMs {
		return span{}, false // It was past its deadline before it came to the head of the pair.
	}
	scripted := to.cut(trail.Decided-1) - int64(call.Spec.StallMs)*1000
	stall := span{max(s.floors[number].decidedUs, scripted), to.cut(trail.Decided)}
	return stall, stall.start < stall.end
}

// waited reports whether a call missed a block and was waiting for another during a stretch of time.
func (s *source) waited(number uint32, stretch span) bool {
	call := s.calls.Call(number)
	for _, leg := range legs(call.ScheduledUs, s.trails[number], &s.clocks[s.number], s.decider(call)) {
		if leg.missed && leg.readyUs <= stretch.end && leg.actualUs >= stretch.start {
			return true
		}
	}
	return false
}

// excuseFault excuses the routes of a faulted ledger until the calls that waited through the fault
// are heard. Which late calls a fault caused cannot be known, so both figures lean against the system:
// the catch-up time takes in every call that met the fault and missed its floor.
func (s *source) excuseFault(event fault.Event) {
	stretch := span{event.StartUs, event.EndUs}
	concerns := func(ledgers []int) []bool {
		routes := make([]bool, len(s.clocks))
		for to := range routes {
			routes[to] = slices.Contains(ledgers, s.number) || slices.Contains(ledgers, to)
		}
		return routes
	}
	touched, faulted := concerns(event.Touched), concerns(event.Faulted)
	drainedUs := slices.Repeat([]int64{event.EndUs}, len(s.clocks))
	s.caughtUp(event.Name, event.EndUs, event.EndUs)
	for id, call := range s.calls.All() {
		number, to := id.Number(), s.destination(call)
		if call.ScheduledUs > event.EndUs {
			break
		}
		heldByAnother := s.stalled[number] || s.faulted[number] && !event.Excuses()
		if s.floors[number].made || heldByAnother || event.Touched != nil && !touched[to] ||
			!s.during(number, stretch) {
			continue
		}
		if s.waited(number, stretch) {
			drainedUs[to] = max(drainedUs[to], call.HeardUs)
		}
		if s.caughtUp(event.Name, event.EndUs, call.HeardUs); !call.Resolved() {
			s.caughtUp(event.Name, event.EndUs, never)
		}
	}
	lastUs := slices.Max(drainedUs)
	for id, call := range s.calls.All() {
		if call.ScheduledUs > lastUs {
			break
		}
		// A contract needs no gateway to be called.
		to := s.destination(call)
		unserved := slices.Contains(event.Unserved, s.number) ||
			slices.Contains(event.Unserved, to) && s.decider(call).votes
		if (faulted[to] || unserved) && s.during(id.Number(), span{event.StartUs, drainedUs[to]}) {
			s.faulted[id.Number()] = true
		}
	}
}

// caughtUp keeps the worst time from an end until a held call was heard.
func (s *source) caughtUp(name string, endUs, heardUs int64) {
	if heardUs != never {
		heardUs -= endUs
	}
	s.catchUpUs[name] = max(s.catchUpUs[name], heardUs)
}

func catchUps(sources []*source) map[string]Number {
	worst := map[string]Number{}
	for _, s := range sources {
		for name, us := range s.catchUpUs {
			worst[name] = max(worst[name], milliseconds(us)/1000)
		}
	}
	return worst
}

func milliseconds(us int64) Number {
	if us == never {
		return Number(math.Inf(1))
	}
	return Number(us) / 1000
}
