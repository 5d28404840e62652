package report

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"tidewater.example/ferry/harness/record"
)

// slowShare is the part of a section's calls that count as its slowest.
const slowShare = 0.01

// stolenEdges are the upper ends of the bands of stolen time.
var stolenEdges = [...]float64{0.05, 0.1, 0.2, 0.4, math.Inf(1)}

// Where says where a section's time went. Its calls are all whose outcomes were heard, clear or not.
type Where struct {
	LatencyMS Quantiles `json:"latency_ms"`
	Phases    []Phase   `json:"phases"`
	// Causes gives the share of the slowest calls that each of causeNames explains.
	Causes map[string]Number `json:"causes"`
	// ByStolen divides the calls by what their ledgers' machines lost to their hosts.
	ByStolen []Band `json:"by_stolen"`
	// Machines and Nodes have a spread for each of machineFigures and stageNames.
	Machines []Spread `json:"machines"`
	Nodes    []Spread `json:"nodes"`
}

// Phase is the time that calls spent on one stretch of their way.
type Phase struct {
	Name    string    `json:"name"`
	CallsMS Quantiles `json:"calls_ms"`
	// SlowestMS is the mean of the slowest calls, and Blamed the share of them that lost the most here.
	SlowestMS Number `json:"slowest_ms"`
	Blamed    Number `json:"blamed"`
	// LedgersMS spreads the means of the ledgers that calls waited for.
	LedgersMS Spread `json:"ledgers_ms"`
}

// Band is the calls for which the share stolen was under an edge, and no less than the edge before. A call that is
// refused, expires or stalls is infinitely late.
type Band struct {
	Under     Number    `json:"under"`
	Calls     int       `json:"calls"`
	LatencyMS Quantiles `json:"latency_ms"`
}

// Spread is a figure over machines, nodes or ledgers. Last names the one that had the most.
type Spread struct {
	Name string `json:"name,omitempty"`
	Mean Number `json:"mean"`
	P50  Number `json:"p50"`
	P90  Number `json:"p90"`
	Max  Number `json:"max"`
	Last string `json:"last,omitempty"`
}

type figure struct {
	owner string
	value Number
}

// spread passes over the figures that are unknown.
func spread(name string, figures []figure) Spread {
	figures = slices.DeleteFunc(figures, func(f figure) bool { return math.IsNaN(float64(f.value)) })
	if len(figures) == 0 {
		unknown := Number(math.NaN())
		return Spread{name, unknown, unknown, unknown, unknown, ""}
	}
	slices.SortFunc(figures, func(a, b figure) int {
		return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.owner, b.owner))
	})
	var sum Number
	for _, f := range figures {
		sum += f.value
	}
	at := func(percent int) figure { return figures[(len(figures)*percent+99)/100-1] }
	return Spread{name, sum / Number(len(figures)), at(50).value, at(90).value, at(100).value, at(100).owner}
}

// traces is one source's calls in one section. The times are sorted microseconds.
type traces struct {
	latency  []int64
	phases   [len(phases)][]int64
	byStolen [len(stolenEdges)][]int64
	// awaited sums each phase by the ledger that it waited for.
	awaited [len(phases)][]struct{ calls, us int64 }
}

func (t *tracer) trace(s *source, stretch span) *traces {
	own := new(traces)
	for p := range own.awaited {
		own.awaited[p] = make([]struct{ calls, us int64 }, len(t.sources))
	}
	for id, call := range s.calls.All() {
		if !stretch.has(call.ScheduledUs) {
			continue
		}
		latency, stolen := int64(never), t.stolenFrom(s, call)
		if served(call) {
			latency = call.HeardUs - call.ScheduledUs
		}
		band := slices.IndexFunc(stolenEdges[:], func(edge float64) bool { return stolen < edge })
		own.byStolen[band] = append(own.byStolen[band], latency)
		if w, whole := t.wayOf(s, id.Number()); whole {
			own.latency = append(own.latency, call.HeardUs-call.ScheduledUs)
			for p, us := range w {
				own.phases[p] = append(own.phases[p], us)
				sum := &own.awaited[p][s.awaited(call, p)]
				sum.calls, sum.us = sum.calls+1, sum.us+us
			}
		}
	}
	for _, times := range slices.Concat(own.phases[:], own.byStolen[:], [][]int64{own.latency}) {
		slices.Sort(times)
	}
	return own
}

func (t *tracer) where(stretch span) Where {
	all := make([]*traces, len(t.sources))
	var tracing sync.WaitGroup
	for i, s := range t.sources {
		tracing.Go(func() { all[i] = t.trace(s, stretch) })
	}
	tracing.Wait()
	gather := func(of func(*traces) []int64) (lists [][]int64) {
		for _, own := range all {
			lists = append(lists, of(own))
		}
		return lists
	}
	latencies := gather(func(own *traces) []int64 { return own.latency })
	w := Where{LatencyMS: quantiles(latencies), Machines: t.machineSpreads(stretch), Nodes: t.nodeSpreads(stretch)}
	for p, phase := range phases {
		var means []figure
		for number, l := range t.Network.Ledgers {
			var calls, us int64
			for _, own := range all {
				calls, us = calls+own.awaited[p][number].calls, us+own.awaited[p][number].us
			}
			means = append(means, figure{l.Name, milliseconds(us) / Number(calls)})
		}
		w.Phases = append(w.Phases, Phase{
			Name: phase.name, CallsMS: quantiles(gather(func(own *traces) []int64 { return own.phases[p] })),
			LedgersMS: spread("", means),
		})
	}
	for band, edge := range stolenEdges {
		lists, calls := gather(func(own *traces) []int64 { return own.byStolen[band] }), 0
		for _, times := range lists {
			calls += len(times)
		}
		w.ByStolen = append(w.ByStolen, Band{Number(edge), calls, quantiles(lists)})
	}
	t.explainSlowest(&w, stretch, quantile(latencies, 1-slowShare))
	return w
}

// explainSlowest looks at the calls that took at least so long. Each is put down to the phase in which it was furthest
// over the median.
func (t *tracer) explainSlowest(w *Where, stretch span, leastMS Number) {
	w.Causes = map[string]Number{}
	var slowest Number
	for _, s := range t.sources {
		for id, call := range s.calls.All() {
			if !stretch.has(call.ScheduledUs) || !tookAtLeast(call, leastMS) {
				continue
			}
			if taken, whole := t.wayOf(s, id.Number()); whole {
				for p, us := range taken {
					w.Phases[p].SlowestMS += milliseconds(us)
				}
				worst := w.worstPhase(taken)
				w.Phases[worst].Blamed++
				w.Causes[t.cause(s, id.Number(), taken, worst)]++
				slowest++
			}
		}
	}
	for p := range w.Phases {
		w.Phases[p].SlowestMS /= slowest
		w.Phases[p].Blamed /= slowest
	}
	for _, name := range causeNames {
		w.Causes[name] /= slowest
	}
}

func tookAtLeast(call *record.Call, ms Number) bool {
	return milliseconds(call.HeardUs-call.ScheduledUs) >= ms
}

func (w *Where) worstPhase(taken way) (worst int) {
	over := func(p int) Number { return milliseconds(taken[p]) - w.Phases[p].CallsMS.P50 }
	for p := range taken {
		if over(p) > over(worst) {
			worst = p
		}
	}
	return worst
}

// finished spreads the steps that each host, node or ledger ends by itself.
func (t *tracer) finished() []Spread {
	var started, drained []figure
	for _, m := range t.working() {
		started = append(started, figure{m.Name, secondsOf(m.StartUp)})
	}
	for _, s := range t.sources {
		if s.lastHeardUs != 0 {
			drained = append(drained,
				figure{t.Network.Ledgers[s.number].Name, milliseconds(max(0, s.lastHeardUs-t.at(t.Plan.LoadS))) / 1000})
		}
	}
	var names []string
	rejoined := map[string][]figure{}
	for _, e := range t.Events {
		for node, took := range e.Rejoins {
			if rejoined[e.Name] == nil {
				names = append(names, e.Name)
			}
			rejoined[e.Name] = append(rejoined[e.Name], figure{node, secondsOf(took)})
		}
	}
	spreads := []Spread{spread("hosts started", started)}
	for _, name := range names {
		spreads = append(spreads, spread("nodes voted again after "+name, rejoined[name]))
	}
	return append(spreads, spread("ledgers drained", drained))
}
