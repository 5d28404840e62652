package console

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/internal/ops/inspect"
)

// mostCallees bounds the services that are shown of one route.
const mostCallees = 8

// calls is a route's last hour, as its source has counted it or else its destination.
type calls struct {
	From string `json:"from"`
	To   string `json:"to"`
	// AtSource says that the times are from saved to settled. Otherwise they are the waits for workers.
	AtSource bool          `json:"at_source"`
	TargetMS int64         `json:"target_ms"`
	Hour     inspect.Ended `json:"hour"`
	delay
	// Minutes has a letter for each minute: "." for no calls, "o" for all well, "l" for late and "r" for rollbacks.
	Minutes string `json:"minutes"`
	// Callees are the worst of the last minute, and MoreCallees counts the rest.
	Callees     []callee     `json:"callees"`
	MoreCallees int          `json:"more_callees,omitempty"`
	Problem     inspect.Kind `json:"problem,omitempty"`
}

type callee struct {
	inspect.Flow
	delay
}

// delay says whether late calls were late for their workers. It is empty unless some were, and both ends were read.
type delay struct {
	// WorkerMS is the longest wait for a worker, if they were.
	WorkerMS  int64 `json:"worker_ms,omitempty"`
	NotWorker bool  `json:"not_worker,omitempty"`
}

func delayOf(ended, decided *inspect.Ended) delay {
	switch {
	case ended.Late == 0 || decided == nil:
		return delay{}
	case ended.DelayedBy(decided):
		return delay{WorkerMS: decided.LongestMS}
	}
	// A destination that has restarted may have missed the waits.
	return delay{NotWorker: decided.Calls+ended.Late/2 >= ended.Calls}
}

// callsOf lists the routes that have had calls, the worst first.
func callsOf(now *inspect.Snapshot, cells []cell) []calls {
	all := []calls{}
	for _, c := range cells {
		route := now.Route(c.From, c.To)
		recent := route.Recent()
		if recent.Hour.Calls == 0 && (c.Problem == "" || c.Open == nil || *c.Open == 0) {
			continue
		}
		callees := slices.SortedStableFunc(slices.Values(recent.Flows), func(a, b inspect.Flow) int {
			return cmp.Or(cmp.Compare(missed(b.Minute), missed(a.Minute)), cmp.Compare(b.Streak, a.Streak))
		})
		row := calls{
			From: c.From, To: c.To, AtSource: route.Source != nil && route.Source.Recent == recent,
			TargetMS: recent.TargetMS, Hour: recent.Hour, Minutes: minutesOf(recent), Problem: c.Problem,
			Callees: []callee{}, MoreCallees: max(0, len(callees)-mostCallees),
		}
		var decided []inspect.Flow
		if at := route.Destination; row.AtSource && at != nil && at.Recent != nil {
			row.delay, decided = delayOf(&recent.Hour, &at.Recent.Hour), at.Recent.Flows
		}
		for _, flow := range callees[:min(len(callees), mostCallees)] {
			shown := callee{Flow: flow}
			if i := slices.IndexFunc(decided, func(f inspect.Flow) bool { return f.Callee == flow.Callee }); i >= 0 {
				shown.delay = delayOf(&flow.Minute, &decided[i].Minute)
			}
			row.Callees = append(row.Callees, shown)
		}
		all = append(all, row)
	}
	slices.SortStableFunc(all, func(a, b calls) int {
		return cmp.Or(cmp.Compare(min(1, len(b.Problem)), min(1, len(a.Problem))),
			cmp.Compare(missed(b.Hour), missed(a.Hour)), cmp.Compare(b.Hour.Calls, a.Hour.Calls))
	})
	return all
}

// missed is the greater of the two shares that the page shows: of late calls, and of those rolled back.
func missed(e inspect.Ended) float64 {
	return max(float64(e.Late)/float64(max(1, e.Timed)), float64(e.RolledBack)/float64(max(1, e.Calls)))
}

func minutesOf(recent *inspect.Recent) string {
	letters := make([]byte, len(recent.Calls))
	for i, count := range recent.Calls {
		switch {
		case 2*recent.RolledBack[i] > count:
			letters[i] = 'r'
		case recent.LongestMS[i] > recent.TargetMS:
			letters[i] = 'l'
		case count > 0:
			letters[i] = 'o'
		default:
			letters[i] = '.'
		}
	}
	return string(letters)
}
