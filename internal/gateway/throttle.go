package gateway

import (
	"math"
	"time"
)

const (
	// toleratedWait, beyond a call's usual stay, is left to clear by itself.
	toleratedWait = time.Second
	// sourceSteps is what a call takes on its own ledger: it is saved, and its outcome applied.
	sourceSteps = 2
	// leastSaturating stands in for a shorter interval, which one sync could fill.
	leastSaturating = 250 * time.Millisecond
	// speedMemory is about a call's round trip, since an outcome is work that comes that much later.
	speedMemory = 6 * time.Second
	// reopenAfter is how long the throttle stays closed without refusing anything, unless the ledger goes idle.
	reopenAfter = 20 * time.Second
	// leastThrottled is how far the throttle closes.
	leastThrottled = 1024
)

// throttle lowers the gateway's limit on calls while the ledger is out of CPU or disk, which may be long
// before its blocks are full. It goes by how long the ledger works on its blocks, so a partition, a stalled
// pair, lost relays, a wait for consensus and full blocks never move it.
//
// After one block that left the ledger no idle time, the limit is what the ledger could do in a few seconds
// with no other work: the next block may be long in coming. If that is met, or the queue grows through two
// such blocks, the throttle closes: the limit is then just enough to keep the ledger at work.
type throttle struct {
	// interval and finality are the ledger's. With no interval the throttle stays open.
	interval, finality time.Duration

	last pulse
	// operations and busy are sums over recent blocks. Their ratio is the ledger's speed: how many of this
	// gateway's operations it gets through in a second, beside all its other work.
	operations, busy float64

	// calls is the limit in force, or zero for none.
	calls int
	// refused says that the limit was met since the last block.
	refused     bool
	closedUntil time.Time
}

// pulse is what a finalized block tells of the ledger's load.
type pulse struct {
	at time.Time
	// busy is how long the ledger worked on the block.
	busy           time.Duration
	stepsPerSecond float64
	// operations are those of this gateway that it answered, and oldest the age of the first that it left.
	operations int
	oldest     time.Duration
	// first and last are the aims of the batches that it answered.
	first, last aim
}

func (t *throttle) observe(p pulse) {
	if t.interval == 0 {
		return
	}
	last := t.last
	t.last = p
	// stay is the longest that a ledger which is on time keeps a call: a block fills, and then runs or awaits finality.
	stay := t.interval + max(t.interval, t.finality)
	saturation := max(t.interval, leastSaturating) * 3 / 4
	switch queueGrows := p.oldest > max(stay+toleratedWait, last.oldest); {
	case t.refused, queueGrows && min(p.busy, last.busy) >= saturation:
		t.closedUntil, t.refused = p.at.Add(reopenAfter), false
	case max(p.busy, last.busy) < saturation/3:
		t.closedUntil = p.at
	}

	speed, wait := p.stepsPerSecond/sourceSteps, stay+t.interval/2
	if p.at.Before(t.closedUntil) {
		kept := math.Exp(-p.at.Sub(last.at).Seconds() / max(speedMemory, 3*t.interval).Seconds())
		t.operations, t.busy = kept*t.operations+float64(p.operations), kept*t.busy+p.busy.Seconds()
		t.calls = callsFor(min(speed, t.operations/max(t.busy, time.Millisecond.Seconds())), wait)
		return
	}
	t.calls, t.operations, t.busy = 0, float64(p.operations), p.busy.Seconds()
	if p.busy >= saturation {
		t.calls = callsFor(speed, wait+toleratedWait)
	}
}

func callsFor(speed float64, wait time.Duration) int {
	return max(leastThrottled, int(speed*wait.Seconds()))
}

// admits reports whether a service that holds own of the held calls may add one. At the limit it may
// still have half of an equal part, so the services that flood are the ones refused.
func (t *throttle) admits(own, held, services int) bool {
	if t.calls == 0 || held < t.calls || 2*own*services < t.calls {
		return true
	}
	t.refused = true
	return false
}
