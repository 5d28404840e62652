package gateway

import "time"

const (
	// lateBlocks in a row tell a standing queue from a hiccup, which the next block or two clear.
	lateBlocks = 3
	// leastThrottled is how far the throttle closes, and smallShare what a service may hold even then.
	leastThrottled = 4096
	smallShare     = 16
)

// throttle lowers the gateway's limit on calls while the ledger falls behind. Limits follow the blocks'
// capacity, but a ledger may run out of CPU long before its blocks are full, and taking ever more
// calls would then only slow it further.
type throttle struct {
	// calls is the limit in force, at most Limits.Calls.
	calls int
	late  int
}

// observe takes one block: how long the newest batch in it had waited, and the calls held before it.
func (t *throttle) observe(limits Limits, waited time.Duration, held int) {
	if limits.Overdue == 0 || waited <= limits.Overdue {
		t.late, t.calls = 0, min(limits.Calls, t.calls+t.calls/4+1)
	} else if t.late++; t.late >= lateBlocks {
		t.calls = min(limits.Calls, max(leastThrottled, min(t.calls, held)*3/4))
	}
}
