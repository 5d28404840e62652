package gateway

import (
	"time"

	"tidewater.example/ferry/internal/transport/pace"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// eagerGap is the time between a stream's messages below which a doze gathers several.
const eagerGap = rpcserver.LongestDoze / 2

// A dozer holds calls on behalf of an app that sends each at once, by leaving them unread for as long
// as the app might have kept them. Waking for a message costs more than all else that is done for it.
type dozer struct {
	queue *queue
	// last is when the latest message came.
	last time.Time
	// paced says that the app has asked for the plan, and so holds its calls itself.
	paced bool
}

// received notes a message, and returns how long the next ones can wait.
func (d *dozer) received(now time.Time, wantPlan bool) time.Duration {
	eager := now.Sub(d.last) < eagerGap
	if d.last, d.paced = now, d.paced || wantPlan; d.paced || !eager {
		return 0
	}
	d.queue.mu.Lock()
	defer d.queue.mu.Unlock()
	hold, _ := d.queue.plan.Hold(now, pace.AppGuard)
	return hold
}
