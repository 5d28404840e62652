package inspect

import (
	"cmp"
	"context"
	"slices"
	"time"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/api/ferry/tally/v1/tallyv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Ended sums up calls that have ended in some span of time.
type Ended struct {
	Calls      uint64 `json:"calls"`
	RolledBack uint64 `json:"rolled_back"`
	// Reasons counts those that were rolled back.
	Reasons map[string]uint64 `json:"reasons,omitempty"`
	// Timed calls have a time, from saved to settled at their source and from arrival to a worker's verdict at their
	// destination. Late ones took longer than the route's target. The median and the 99th percentile are upper bounds.
	Timed     uint64 `json:"timed"`
	Late      uint64 `json:"late"`
	MedianMS  int64  `json:"median_ms"`
	P99MS     int64  `json:"p99_ms"`
	LongestMS int64  `json:"longest_ms"`
	// Split is nil unless the source knows when some were decided, and those were not much quicker than the rest.
	Split *Split `json:"split,omitempty"`
	// spans counts the times by their upper bounds, shortest first.
	spans []span
}

type span struct {
	overMS, upToMS int64
	calls          uint64
}

// DelayedBy reports whether waits for a worker can have taken half of the time of most of the calls that were late. A
// wait just under a bound makes a call that is just over it, so it goes by the least that those calls took.
func (e *Ended) DelayedBy(waits *Ended) bool {
	var typicalMS int64
	var slowest, long uint64
	for _, s := range slices.Backward(e.spans) {
		if 2*slowest < e.Late {
			typicalMS, slowest = s.overMS, slowest+s.calls
		}
	}
	for _, s := range waits.spans {
		if 2*s.upToMS > typicalMS {
			long += s.calls
		}
	}
	return e.Late > 0 && 2*long > e.Late
}

// Split is the mean time from saved to decided, and from then to settled.
type Split struct {
	ThereMS int64 `json:"there_ms"`
	BackMS  int64 `json:"back_ms"`
}

// Recent is how a route's calls have lately ended, as one of its ledgers has counted them.
type Recent struct {
	// TargetMS is the time after which a call is late.
	TargetMS int64 `json:"target_ms"`
	Hour     Ended `json:"hour"`
	// These have a number for each minute of the hour, and the present minute is last.
	Calls      []uint64 `json:"-"`
	RolledBack []uint64 `json:"-"`
	LongestMS  []int64  `json:"-"`
	// Flows are the services that have just been called, the slowest first.
	Flows []Flow `json:"flows,omitempty"`
	// Unanswered are the source's pairs that have waited longest for a receipt.
	Unanswered []Unanswered `json:"unanswered,omitempty"`
}

// Flow is a route's calls to one service.
type Flow struct {
	Callee string `json:"callee"`
	Minute Ended  `json:"minute"`
	// Streak counts the last calls if they were rolled back, and the rest is of the very last.
	Streak uint64 `json:"streak,omitempty"`
	Reason string `json:"reason,omitempty"`
	Text   Data   `json:"text,omitempty"`
	AgoMS  int64  `json:"ago_ms"`
	// Unvoted counts the last calls if each waited for a worker until it was rolled back. Only a destination knows.
	Unvoted uint64 `json:"unvoted,omitempty"`
	// lateSlots counts the sixths of the minute in which a late call ended.
	lateSlots int
}

// Unanswered is the first of a pair's calls that have no receipt, or a long call that is pending past its deadline.
type Unanswered struct {
	Pair     Pair   `json:"pair"`
	Index    uint64 `json:"index"`
	Calls    uint64 `json:"calls"`
	WaitedMS int64  `json:"waited_ms"`
}

// usualTargetMS holds for ledgers whose blocks leave time for it.
const usualTargetMS = 5000

// allowance is how long a call may wait unreported because its target is longer than the usual one.
func (r *Recent) allowance() time.Duration {
	if r.TargetMS <= usualTargetMS {
		return 0
	}
	return seconds(r.TargetMS)
}

// LatestTarget is the last bound by which nodes count calls.
const LatestTarget = 5 * time.Minute

// askRecent asks a node that has just answered. One of an earlier release has nothing to say.
func (p probe) askRecent(ctx context.Context) *tallyv1.RecentResponse {
	recent, _ := tallyv1connect.NewTallyServiceClient(p.link.Client).Recent(ctx, &tallyv1.RecentRequest{})
	return recent
}

// addRecent gives each end of a route what its ledger has counted.
func (in *Inspector) addRecent(s *Snapshot, r *reading) {
	bounds := r.recent.GetBoundsMs()
	recentOf := func(peer string, incoming bool) *Recent {
		place := new(*Recent)
		if end := s.Route(peer, r.Name).Destination; incoming && end != nil {
			place = &end.Recent
		} else if end := s.Route(r.Name, peer).Source; !incoming && end != nil {
			place = &end.Recent
		}
		if *place == nil {
			*place = &Recent{TargetMS: in.targetOf(s, bounds, r.Name, peer)}
		}
		return *place
	}
	for _, route := range r.recent.GetRoutes() {
		recent := recentOf(route.Peer, route.Incoming)
		recent.Hour = endedOf(route.Hour, bounds, recent.TargetMS)
		if len(route.Calls) == len(route.RolledBack) && len(route.Calls) == len(route.LongestMs) {
			recent.Calls, recent.RolledBack, recent.LongestMS = route.Calls, route.RolledBack, route.LongestMs
		}
	}
	slices.SortFunc(r.recent.GetFlows(), func(a, b *tallyv1.Flow) int {
		return cmp.Or(cmp.Compare(b.Minute.GetLongestMs(), a.Minute.GetLongestMs()), cmp.Compare(a.Callee, b.Callee))
	})
	for _, flow := range r.recent.GetFlows() {
		recent := recentOf(flow.Peer, flow.Incoming)
		recent.Flows = append(recent.Flows, flowOf(flow, bounds, recent.TargetMS))
	}
	for _, open := range r.recent.GetUnanswered() {
		recent := recentOf(open.Peer, false)
		recent.Unanswered = append(recent.Unanswered, unansweredOf(r.Name, open))
	}
}

func unansweredOf(source string, open *tallyv1.Unanswered) Unanswered {
	pair := Pair{source + "/" + open.From, open.Peer + "/" + open.To, uint8(open.Lane)}
	return Unanswered{pair, open.Index, open.Calls, open.WaitedMs}
}

// targetOf is the first bound that is no less than the operator's target. Without one, it is no less than the usual
// target, nor than twice what the ledgers' blocks take.
func (in *Inspector) targetOf(s *Snapshot, bounds []int64, ledgers ...string) (targetMS int64) {
	for _, name := range ledgers {
		if listed := in.network.Ledger(name); listed != nil {
			targetMS += 2 * (s.Ledger(name).interval(listed) + listed.Finality()).Milliseconds()
		}
	}
	targetMS = cmp.Or(in.LateAfter.Milliseconds(), max(targetMS, usualTargetMS))
	if at, _ := slices.BinarySearch(bounds, targetMS); at < len(bounds) {
		return bounds[at]
	}
	return targetMS
}

func flowOf(flow *tallyv1.Flow, bounds []int64, targetMS int64) Flow {
	f := Flow{Callee: Data(flow.Callee).Printable(), Minute: endedOf(flow.Minute, bounds, targetMS), AgoMS: flow.AgoMs}
	if flow.Streak > 0 {
		f.Streak, f.Reason, f.Text = flow.Streak, words(ferryv1.Reason(flow.Reason)), flow.Text
		f.Unvoted = flow.Unvoted
	}
	for _, longest := range flow.LongestMs {
		if longest > targetMS {
			f.lateSlots++
		}
	}
	return f
}

func endedOf(counts *tallyv1.Counts, bounds []int64, targetMS int64) Ended {
	e := Ended{LongestMS: counts.GetLongestMs(), Reasons: map[string]uint64{}}
	for reason, count := range counts.GetReasons() {
		if e.Calls += count; reason > 0 && count > 0 {
			e.RolledBack += count
			e.Reasons[words(ferryv1.Reason(reason))] = count
		}
	}
	var overMS, leastTotalMS int64
	for i, count := range counts.GetTimes() {
		upToMS := e.LongestMS
		if i < len(bounds) {
			upToMS = bounds[i]
		}
		if e.Timed += count; overMS >= targetMS {
			e.Late += count
		}
		e.spans = append(e.spans, span{overMS, min(upToMS, e.LongestMS), count})
		overMS, leastTotalMS = upToMS, leastTotalMS+overMS*int64(count)
	}
	within := func(percent uint64) int64 {
		var sum uint64
		for _, s := range e.spans {
			if sum += s.calls; 100*sum >= percent*e.Timed {
				return s.upToMS
			}
		}
		return e.LongestMS
	}
	e.MedianMS, e.P99MS = within(50), within(99)
	// The calls that an outage has held up are the ones whose decisions cannot be dated.
	if split := int64(counts.GetSplit()); split > 0 &&
		2*(counts.ThereMs+counts.BackMs)/split >= leastTotalMS/int64(max(1, e.Timed)) {
		e.Split = &Split{counts.ThereMs / split, counts.BackMs / split}
	}
	return e
}
