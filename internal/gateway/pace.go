package gateway

import "time"

const (
	// guard is how long before a cut holding stops. It covers signing, admission and a late wake-up.
	guard = 5 * time.Millisecond
	// linger is the hold when the next cut is not known.
	linger = 2 * time.Millisecond
)

// pace decides how long calls may wait for others to share their signature and round trip.
//
// A call gains nothing by reaching the mempool long before its block is cut. So the first call of a
// batch waits three quarters of the time that is left, which gives a handful of batches for each block,
// and lets a timer be late by a quarter of what remained.
type pace struct{ cuts []cut }

// cut brackets a planned block on this machine's clock. A request sent by early arrives in time, if it
// travels like the one that brought the plan; by late the block has been cut.
type cut struct{ early, late time.Time }

// learn takes the plan from the reply to a request. No clocks are compared, so skew does not matter.
func (p *pace) learn(sent, received time.Time, cutsInMicros []int64) {
	p.cuts = p.cuts[:0]
	for _, micros := range cutsInMicros {
		in := time.Duration(micros) * time.Microsecond
		p.cuts = append(p.cuts, cut{sent.Add(in), received.Add(in)})
	}
}

// hold returns how long a call that arrives now may wait.
func (p *pace) hold(now time.Time) time.Duration {
	for _, c := range p.cuts {
		if now.Before(c.late) {
			return max(c.early.Sub(now)-guard, 0) * 3 / 4
		}
	}
	return linger
}
