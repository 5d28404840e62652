package tally

import (
	"bytes"
	"time"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/contract"
)

// Recent returns the last hour of each route, and the last minute of each flow.
func (t *Tally) Recent(now time.Time) *tallyv1.RecentResponse {
	t.mu.Lock()
	defer t.mu.Unlock()
	nowMs := now.UnixMilli()
	t.sweep(nowMs)
	recent := &tallyv1.RecentResponse{CoveredMs: min(nowMs-t.sinceMs, hour.slots*hour.slotMs), BoundsMs: boundsMs[:]}
	for incoming, d := range t.directions() {
		for peer, r := range d.routes {
			if len(r.hour) > 0 {
				recent.Routes = append(recent.Routes, r.message(peer, incoming, nowMs))
			}
			for callee, f := range r.flows {
				if len(f.minute) == 0 && f.streak == 0 {
					continue
				}
				shown := &tallyv1.Flow{
					Peer: peer, Incoming: incoming, Callee: callee, Minute: f.minute.sum().message(),
					Streak: f.streak, Reason: uint32(f.reason), Text: bytes.Clone(f.text), AgoMs: nowMs - f.lastMs,
					Unvoted: f.unvoted,
				}
				for i := range f.minute {
					shown.LongestMs = append(shown.LongestMs, f.minute[i].longestMs)
				}
				recent.Flows = append(recent.Flows, shown)
			}
		}
	}
	return recent
}

func (r *route) message(peer string, incoming bool, nowMs int64) *tallyv1.Route {
	shown := &tallyv1.Route{
		Peer: peer, Incoming: incoming, Hour: r.hour.sum().message(),
		Calls: make([]uint64, hour.slots), RolledBack: make([]uint64, hour.slots), LongestMs: make([]int64, hour.slots),
	}
	for i := range r.hour {
		s := &r.hour[i]
		at := hour.slots - 1 - max(0, nowMs/hour.slotMs-s.number)
		shown.Calls[at], shown.LongestMs[at] = s.calls(), s.longestMs
		shown.RolledBack[at] = s.calls() - s.reasons[contract.Executed]
	}
	return shown
}
