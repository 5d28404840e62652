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
	// Worker is the wait for workers, if both ends were read.
	Worker *inspect.Ended `json:"worker,omitempty"`
	// Minutes has a letter for each minute: "." for no calls, "o" for all well, "l" for late and "r" for rollbacks.
	Minutes string `json:"minutes"`
	// Callees are the worst of the last minute, and MoreCallees counts the rest.
	Callees     []inspect.Flow `json:"callees"`
	MoreCallees int            `json:"more_callees,omitempty"`
	Problem     inspect.Kind   `json:"problem,omitempty"`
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
			Callees: callees[:min(len(callees), mostCallees)], MoreCallees: max(0, len(callees)-mostCallees),
		}
		if at := route.Destination; row.AtSource && at != nil && at.Recent != nil && at.Recent.Hour.Timed > 0 {
			row.Worker = &at.Recent.Hour
		}
		all = append(all, row)
	}
	slices.SortStableFunc(all, func(a, b calls) int {
		return cmp.Or(cmp.Compare(min(1, len(b.Problem)), min(1, len(a.Problem))),
			cmp.Compare(missed(b.Hour), missed(a.Hour)), cmp.Compare(b.Hour.Calls, a.Hour.Calls))
	})
	return all
}

// missed is about the share of calls that were late or rolled back.
func missed(e inspect.Ended) float64 {
	return float64(max(e.Late, e.RolledBack)) / float64(max(1, e.Calls))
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
