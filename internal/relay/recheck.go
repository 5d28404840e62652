package relay

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/sweep"
)

// maxLateness bounds what slow surveys add to the grace.
const maxLateness = 500 * time.Millisecond

// A graced lag is one whose watchers have until dueAt to act. It may wait until latestAt to share a survey.
type graced struct {
	*sweep.Lag
	dueAt, latestAt time.Duration
}

// recheck adopts the routes whose cursors rest through every watcher's turn. Each has a grace of its own, so that a
// source which is distant, or says so, holds up no other.
func (r *relay) recheck(ctx context.Context, v *view, destination *link, queue <-chan *sweep.Lag) {
	began := r.now()
	var waiting []graced
	for queue != nil || len(waiting) > 0 {
		var ring <-chan time.Time
		if len(waiting) > 0 {
			ring = time.After(nextRecheck(waiting) - r.now())
		}
		select {
		case <-ctx.Done():
			return
		case lag, open := <-queue:
			if !open {
				queue = nil
			} else if overdue, grace := r.overdue(v, destination, lag, began); overdue {
				// On an overloaded machine the surveys are late, and so is every owner.
				now := r.now()
				grace += 2 * min(now-began, maxLateness)
				waiting = append(waiting, graced{lag, now + grace, now + 2*grace})
			}
		case <-ring:
			asked := r.now()
			survey, _, ok := destination.survey()
			waiting = slices.DeleteFunc(waiting, func(lag graced) bool {
				if ok && lag.dueAt <= asked && lag.Neglected(survey) {
					r.adopt(ends{v.links[lag.Source], destination}, lag.Head)
				}
				return lag.dueAt <= asked
			})
		}
	}
}

// nextRecheck is when one survey serves as many lags as it can without being too late for any.
func nextRecheck(waiting []graced) (at time.Duration) {
	latest := waiting[0].latestAt
	for _, lag := range waiting {
		latest = min(latest, lag.latestAt)
	}
	for _, lag := range waiting {
		if lag.dueAt <= latest {
			at = max(at, lag.dueAt)
		}
	}
	return at
}

// overdue reports whether a lag is worth a second survey, and how long its watchers have yet to act. One whose
// delivery may still have been held or on its way when the round began is left to a later round.
func (r *relay) overdue(v *view, destination *link, lag *sweep.Lag, began time.Duration) (bool, time.Duration) {
	now, timetable, source := r.now(), destination.stream.Load().timetable(), v.links[lag.Source]
	way := source.roundTrip() + source.spread() + destination.roundTrip() + destination.spread()
	wait := max(decide.Wait(way, 0), r.allowance(now)) + decide.WaitStrains*r.strainOn(now, ends{source, destination})
	age := lag.Age(source.stream.Load().timetable().Interval)
	if age > 0 && decide.Due(timetable, began-age, wait, 1) > began {
		return false, 0
	}
	return true, max(wait, decide.Due(timetable, now-age, wait, sweep.Waits)-now)
}
