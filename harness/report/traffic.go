package report

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
)

// withinMS are the times for which Promptness gives a share.
var withinMS = [...]int64{500, 1000, 2000, 2500, 5000, 10000}

// Promptness is how some calls ended, and how soon.
type Promptness struct {
	Counts
	LatencyMS Quantiles `json:"latency_ms"`
	// HeardWithinMS gives, for several times, the share of all offered calls that were served within it.
	HeardWithinMS map[int64]Number `json:"heard_within_ms"`
}

// Traffic is the figures of a class or a hot entry, or of one of a hot entry's pairs.
type Traffic struct {
	Name string `json:"name"`
	Promptness
	// HeardExcessMS covers every call that was heard, clear or not.
	HeardExcessMS Quantiles `json:"heard_excess_ms"`
	Pairs         []Traffic `json:"pairs,omitempty"`
}

// waits is what Promptness needs of one source's calls.
type waits struct {
	Counts
	within [len(withinMS)]uint64
	// latency has the clear calls' times, and heardExcess those of all that were heard, in sorted microseconds.
	latency, heardExcess []int64
}

// classOf is nil for a hot pair.
func (run *Run) classOf(pair int) *scenario.Flow {
	for i := range run.Plan.ClassFlows {
		if flow := &run.Plan.ClassFlows[i]; pair < flow.First+flow.Count {
			return flow
		}
	}
	return nil
}

// waitsOf returns where a call counts: with its class, by that class's first pair, or else with its own hot pair.
func (s *source) waitsOf(t *tally, call *record.Call) *waits {
	pair := int(call.Pair)
	if flow := s.classOf(pair); flow != nil {
		pair = flow.First
	}
	if t.waits[pair] == nil {
		t.waits[pair] = new(waits)
	}
	return t.waits[pair]
}

func (w *waits) count(call *record.Call, counts Counts, floorEndUs int64) {
	w.add(counts)
	if call.HeardUs != 0 {
		w.heardExcess = append(w.heardExcess, call.HeardUs-floorEndUs)
	}
	latency := int64(never)
	if served(call) {
		latency = call.HeardUs - call.ScheduledUs
	}
	for i, ms := range withinMS {
		w.within[i] += one(latency <= ms*1000)
	}
	if counts.Clear > 0 {
		w.latency = append(w.latency, latency)
	}
}

func promptness(all []*waits) Promptness {
	p := Promptness{HeardWithinMS: map[int64]Number{}}
	var latency [][]int64
	for _, w := range all {
		p.add(w.Counts)
		latency = append(latency, w.latency)
		for i, ms := range withinMS {
			p.HeardWithinMS[ms] += Number(w.within[i])
		}
	}
	for _, ms := range withinMS {
		p.HeardWithinMS[ms] /= Number(p.Offered)
	}
	p.LatencyMS = quantiles(latency)
	return p
}

func trafficOf(name string, all []*waits, pairs []Traffic) Traffic {
	var excess [][]int64
	for _, w := range all {
		excess = append(excess, w.heardExcess)
	}
	return Traffic{name, promptness(all), quantiles(excess), pairs}
}

// traffic returns the figures of all a section's calls, and those of each class and hot entry.
func (run *Run) traffic(sources []*source, section int) (Promptness, []Traffic) {
	var all []*waits
	byPair := map[int][]*waits{}
	for _, s := range sources {
		for pair, w := range s.tallies[section].waits {
			all, byPair[pair] = append(all, w), append(byPair[pair], w)
		}
	}
	flows := []Traffic{}
	for _, flow := range run.Plan.ClassFlows {
		flows = append(flows, trafficOf(flow.Name, byPair[flow.First], nil))
	}
	for _, flow := range run.Plan.HotFlows {
		pairs, parts := make([]Traffic, flow.Count), make([][]*waits, flow.Count)
		for i := range pairs {
			parts[i] = byPair[flow.First+i]
			pairs[i] = trafficOf(fmt.Sprint(flow.Name, "/", i), parts[i], nil)
		}
		flows = append(flows, trafficOf(flow.Name, slices.Concat(parts...), pairs))
	}
	return promptness(all), flows
}
