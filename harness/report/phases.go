package report

import (
	"slices"
	"sort"

	"tidewater.example/ferry/harness/record"
)

// A phase of a call ends at a moment that was observed, so unlike a floor it needs no model of a ledger's pace.
type phase struct {
	name string
	// atDestination says which of the call's ledgers it waits for.
	atDestination bool
	// carried marks those that need a relay.
	carried bool
}

var phases = [...]phase{
	{name: "sent, to the source's cut"},
	{name: "saved: cut to attested"},
	{name: "carried, to the destination's cut", atDestination: true, carried: true},
	{name: "arrived, to the cut with a worker's vote", atDestination: true},
	{name: "decided: cut to attested", atDestination: true},
	{name: "carried back, to the source's cut", carried: true},
	{name: "settled: cut to attested"},
	{name: "told to the app"},
}

// way is the microseconds that a call spent in each phase. They add up to its latency.
type way [len(phases)]int64

// tracer follows calls through their ledgers' blocks, and ledgers to their machines.
type tracer struct {
	*Run
	sources []*source
	// arrivals has those of each worker's pair, in order.
	arrivals map[uint32][]record.Arrival
	// machines has, for each ledger, those with its nodes, gateways and bucket.
	machines [][]*Machine
	// ledgerOf names each node's and gateway's ledger.
	ledgerOf map[string]string
	// stolen has, by ledger and second, the largest share that any of its machines lost to its host.
	stolen [][]float64
}

func newTracer(run *Run, sources []*source) *tracer {
	t := &tracer{Run: run, sources: sources, arrivals: map[uint32][]record.Arrival{}, ledgerOf: map[string]string{}}
	for _, ledger := range run.Record.Ledgers {
		for _, arrival := range ledger.Arrivals {
			t.arrivals[arrival.Pair] = append(t.arrivals[arrival.Pair], arrival)
		}
	}
	hostsOf := map[string][]string{}
	for _, p := range run.Network.Processes() {
		if p.Ledger != nil {
			hostsOf[p.Ledger.Name], t.ledgerOf[p.Name] = append(hostsOf[p.Ledger.Name], p.Host), p.Ledger.Name
		}
	}
	for _, l := range run.Network.Ledgers {
		hosts := append(hostsOf[l.Name], "")
		if bucket, _ := l.ArchiveURL(); bucket != nil {
			hosts = append(hosts, bucket.Hostname())
		}
		var own []*Machine
		for i := range run.Machines {
			if slices.Contains(hosts, run.Machines[i].Name) {
				own = append(own, &run.Machines[i])
			}
		}
		t.machines, t.stolen = append(t.machines, own), append(t.stolen, mostStolen(own))
	}
	return t
}

// heights are the blocks that saved a call, took it in, decided it and settled it.
func (t *tracer) heights(call *record.Call, trail record.Trail) [4]uint32 {
	arrived, arrivals := trail.Decided, t.arrivals[call.Pair]
	if i := sort.Search(len(arrivals), func(i int) bool { return arrivals[i].Last >= trail.Index }); i < len(arrivals) {
		arrived = min(arrived, arrivals[i].Height)
	}
	return [4]uint32{trail.Saved, arrived, trail.Decided, trail.Settled}
}

// wayOf reports false for a call whose outcome was not heard. The bench watches blocks as any client does, so it may
// see one after the call has moved on, and a phase then ends no later than the next. A block that it did not watch
// counts as attested at its cut.
func (t *tracer) wayOf(s *source, number uint32) (w way, whole bool) {
	call, trail := s.calls.Call(number), s.trails[number]
	if call.HeardUs == 0 || min(trail.Saved, trail.Decided, trail.Settled) == 0 {
		return w, false
	}
	from, to, heights := s.number, s.destination(call), t.heights(call, trail)
	cut := func(ledger int, height uint32) int64 { return s.clocks[ledger].blocks[height-1].CutUs }
	shown := func(ledger int, height uint32) int64 { return max(cut(ledger, height), t.ShownUs[ledger][height]) }
	endsUs := way{
		cut(from, heights[0]), shown(from, heights[0]), cut(to, heights[1]), cut(to, heights[2]), shown(to, heights[2]),
		cut(from, heights[3]), shown(from, heights[3]), call.HeardUs,
	}
	endUs := call.HeardUs
	for i := len(w) - 1; i > 0; i-- {
		startUs := max(call.ScheduledUs, min(endUs, endsUs[i-1]))
		w[i], endUs = endUs-startUs, startUs
	}
	w[0] = endUs - call.ScheduledUs
	return w, true
}

// awaited is the ledger that a call waits for in a phase.
func (s *source) awaited(call *record.Call, p int) int {
	if phases[p].atDestination {
		return s.destination(call)
	}
	return s.number
}
