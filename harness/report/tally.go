package report

import (
	"math"
	"slices"
	"sort"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/record"
)

// leastRouteCalls is how many clear calls a route needs before it can be the worst.
const leastRouteCalls = 1000

// tally is one source's calls in one section.
type tally struct {
	Counts
	// waits is by pair, as in waitsOf.
	waits map[int]*waits
	// heard counts the outcomes heard during the section, whenever their calls were scheduled.
	heard, onFloor uint64
	hops           hops
	// traced counts the clear calls that were served. hopExcessUs sums their excess on each hop, and
	// hearingUs the rest of it.
	traced      uint64
	hopExcessUs [3]int64
	hearingUs   int64
	// The times are sorted microseconds. excess is by destination.
	heardExcess, distantExcess []int64
	excess                     [][]int64
}

func (s *source) tally(spans []span) {
	s.tallies = make([]tally, len(spans))
	for i, section := range spans {
		t := &s.tallies[i]
		t.excess, t.waits = make([][]int64, len(s.clocks)), map[int]*waits{}
		for id, call := range s.calls.All() {
			if call.HeardUs != 0 && section.has(call.HeardUs) {
				t.heard++
			}
			if section.has(call.ScheduledUs) {
				s.count(t, id.Number(), call)
			}
		}
		for _, w := range t.waits {
			slices.Sort(w.latency)
			slices.Sort(w.heardExcess)
		}
		for _, times := range append(t.excess, t.heardExcess, t.distantExcess) {
			slices.Sort(times)
		}
	}
	for id, call := range s.calls.All() {
		second := s.second(call.ScheduledUs)
		if second.Offered++; s.clear(id.Number()) && !s.onFloor(id.Number()) {
			second.OffFloor++
		}
		if call.HeardUs != 0 {
			s.second(call.HeardUs).Heard++
			s.lastHeardUs = max(s.lastHeardUs, call.HeardUs)
		}
	}
}

func (s *source) second(us int64) *Second {
	second := max(0, int(s.Run.seconds(us)))
	for len(s.seconds) <= second {
		s.seconds = append(s.seconds, Second{})
	}
	return &s.seconds[second]
}

// served reports whether a call has a finite latency: it was not refused, did not expire or stall, and was heard.
func served(call *record.Call) bool {
	return call.HeardUs != 0 && call.Reason != contract.Expired && call.Reason != contract.Stalled
}

func (s *source) onFloor(number uint32) bool {
	return s.floors[number].made && served(s.calls.Call(number))
}

func (s *source) count(t *tally, number uint32, call *record.Call) {
	trail, floor, to := s.trails[number], s.floors[number], s.destination(call)
	counts := Counts{
		Offered:    1,
		Saved:      one(trail.Saved != 0),
		Refused:    one(trail.Saved == 0 && call.Refused()),
		Executed:   one(trail.Settled != 0 && trail.Reason == contract.Executed),
		RolledBack: one(trail.Settled != 0 && trail.Reason != contract.Executed),
		Expired:    one(trail.Settled != 0 && trail.Reason == contract.Expired),
		Stalled:    one(trail.Settled != 0 && trail.Reason == contract.Stalled),
		Unresolved: one(!call.Resolved()),
		Clear:      one(s.clear(number)),
	}
	t.add(counts)
	s.waitsOf(t, call).count(call, counts, floor.endUs)
	if call.HeardUs != 0 {
		t.heardExcess = append(t.heardExcess, call.HeardUs-floor.endUs)
	}
	if counts.Clear == 0 {
		return
	}
	t.onFloor += one(s.onFloor(number))
	excess := int64(never)
	if served(call) {
		excess = call.HeardUs - floor.endUs
	}
	t.excess[to] = append(t.excess[to], excess)
	source, destination := &s.clocks[s.number], s.decider(call)
	if served(call) && min(trail.Saved, trail.Decided, trail.Settled) > 0 {
		t.traced++
		t.hearingUs += excess
		for hop, us := range excessByHop(floor.endUs, trail, source, destination) {
			t.hopExcessUs[hop] += us
			t.hearingUs -= us
		}
	}
	if source.site >= 0 && destination.site >= 0 {
		if served(call) {
			distance := s.Plan.OneWay(source.site, destination.site)
			excess = call.HeardUs - floorOf(call.ScheduledUs, trail, source, destination, distance.Microseconds()).endUs
		}
		t.distantExcess = append(t.distantExcess, excess)
	}
	for hop, leg := range legs(call.ScheduledUs, trail, source, destination) {
		if leg.actualUs != never {
			t.hops.add(hop, leg)
		}
	}
}

func one(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func (c *Counts) add(other Counts) {
	c.Offered += other.Offered
	c.Saved += other.Saved
	c.Refused += other.Refused
	c.Executed += other.Executed
	c.RolledBack += other.RolledBack
	c.Expired += other.Expired
	c.Stalled += other.Stalled
	c.Unresolved += other.Unresolved
	c.Clear += other.Clear
}

// sum adds up the sources' counts for one section.
func sum(sources []*source, section int) (total tally) {
	for _, s := range sources {
		t := &s.tallies[section]
		total.add(t.Counts)
		total.heard += t.heard
		total.onFloor += t.onFloor
		total.traced += t.traced
		total.hearingUs += t.hearingUs
		for hop := range t.hops {
			total.hopExcessUs[hop] += t.hopExcessUs[hop]
			for bucket, count := range t.hops[hop] {
				total.hops[hop][bucket].calls += count.calls
				total.hops[hop][bucket].missed += count.missed
			}
		}
	}
	return total
}

// section gathers the figures that come from calls.
func (run *Run) section(sources []*source, number int, stretch span) Section {
	total := sum(sources, number)
	section := Section{
		OnFloor:      Number(total.onFloor) / Number(total.Clear),
		OutcomesPerS: Number(total.heard) * 1e6 / (Number(stretch.end) - Number(stretch.start)),
	}
	section.Promptness, section.Traffic = run.traffic(sources, number)
	var excess, heardExcess, distantExcess [][]int64
	for _, s := range sources {
		t := &s.tallies[number]
		excess, heardExcess = append(excess, t.excess...), append(heardExcess, t.heardExcess)
		distantExcess = append(distantExcess, t.distantExcess)
		for to, times := range t.excess {
			if len(times) < leastRouteCalls {
				continue
			}
			if p99 := quantile([][]int64{times}, 0.99); section.WorstRoute == nil ||
				p99 > section.WorstRoute.ExcessP99MS {
				section.WorstRoute = &Route{run.Plan.Ledgers[s.number].Label + " -> " + run.Plan.Ledgers[to].Label, p99}
			}
		}
	}
	section.ExcessMS, section.HeardExcessMS = quantiles(excess), quantiles(heardExcess)
	if len(run.Plan.Sites) > 0 {
		section.DistantExcessMS = new(quantiles(distantExcess))
	}
	section.HearingMS = milliseconds(total.hearingUs) / Number(total.traced)
	section.Blocks = run.blockTimes(sources[0].clocks, stretch)
	for i, name := range hopNames {
		hop := &section.Hops[i]
		hop.Name, hop.MeanExcessMS = name, milliseconds(total.hopExcessUs[i])/Number(total.traced)
		for bucket, count := range total.hops[i] {
			hop.Missed += count.missed
			hop.Slack = append(hop.Slack, Bucket{milliseconds(slackEdgesUs[bucket]), count.calls, count.missed})
		}
	}
	return section
}

func quantiles(sorted [][]int64) Quantiles {
	return Quantiles{
		quantile(sorted, 0.5), quantile(sorted, 0.99), quantile(sorted, 0.999), quantile(sorted, 1), mean(sorted),
	}
}

func mean(lists [][]int64) Number {
	var sum, count Number
	for _, times := range lists {
		for _, us := range times {
			sum += milliseconds(us)
		}
		count += Number(len(times))
	}
	return sum / count
}

// quantile is the least time that the given share of all the lists' times do not exceed. It bisects
// on the time, which spares merging tens of millions of them.
func quantile(sorted [][]int64, share float64) Number {
	atMost := func(us int64) (count int) {
		for _, times := range sorted {
			count += sort.Search(len(times), func(i int) bool { return times[i] > us })
		}
		return count
	}
	const boundUs = 1 << 40
	rank := int(math.Ceil(share*float64(atMost(never)) - 1e-6))
	switch {
	case rank == 0:
		return Number(math.NaN())
	case atMost(boundUs) < rank:
		return milliseconds(never)
	}
	return milliseconds(int64(sort.Search(2*boundUs, func(i int) bool {
		return atMost(int64(i)-boundUs) >= rank
	})) - boundUs)
}
