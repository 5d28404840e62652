package decide

import (
	"time"

	"tidewater.example/ferry/internal/wire/hold"
)

// longestWay bounds what distance makes of a wait. The rest is for starved machines, which are as late with a release
// as with anything else.
const longestWay = 200 * time.Millisecond

// SetTimetable reports when the destination's nodes pass on the deliveries that they hold.
func (r *Route) SetTimetable(timetable hold.Timetable) { r.timetable = timetable }

// Due returns when so many waits are over for a delivery that could have set out at since. Most of a wait is for its
// way to one node. The rest is for its way to the others, which does not begin before that node's release. A release
// that is long before the cut may be later still, since a takeover is then in time anyway.
func Due(timetable hold.Timetable, since, wait, waits time.Duration) time.Duration {
	onward := onwardPart(wait)
	arrival := since + wait - onward
	release := timetable.Release(arrival)
	if release == arrival {
		return since + waits*wait
	}
	spare := min(waits, Watchers)*timetable.Spare(release) + waits*min(onward, NodeSpread)
	return max(since+waits*wait, release+max(waits*max(onward, wait-longestWay), spare))
}

func onwardPart(wait time.Duration) time.Duration { return min(wait, max(NodeSpread, wait*2/5)) }

// holding is the timetable that applies to a delivery of this size.
func (r *Route) holding(bytes int) hold.Timetable {
	if bytes >= hold.MaxBytes {
		return hold.Timetable{}
	}
	return r.timetable
}

// owedAt is the time from which the delivery that the cursor lacks counts as late: when its node may have let it go.
func (r *Route) owedAt(wait time.Duration) time.Duration {
	timetable, arrival := r.holding(r.head.Size), r.behindAt+wait-onwardPart(wait)
	if release := timetable.Release(arrival); release > arrival {
		return release
	}
	return timetable.Release(r.behindAt)
}
