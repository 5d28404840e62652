package comet

import (
	"math/bits"
	"time"
)

// pacer plans blocks on a grid of the Unix clock, so that their interval is the configured one. Every
// validator keeps the plan when it votes as well as when it proposes, so no minority can force the pace.
type pacer struct {
	interval, phase time.Duration
	// next is the slot of the next block, on the ledger's clock.
	next time.Time
}

// decided plans the block after one with this stamp. Each block uses up a slot, whatever its proposer
// claims. A slot that has passed is taken at once, which is also how a node that is catching up never waits.
func (p *pacer) decided(stamp, now time.Time) {
	if stamp.After(p.next) {
		p.next = stamp
	}
	if p.next = p.slotAfter(p.next); p.next.Sub(now) > 2*p.interval+maxStampLead {
		p.next = p.slotAfter(now) // the clocks have been set back
	}
}

func (p *pacer) slotAfter(t time.Time) time.Time {
	return t.Add(p.interval - (time.Duration(t.UnixNano())-p.phase)%p.interval)
}

// cuts tells gateways and relays when the next blocks are planned, by this machine's clock. Any goroutine may call it.
func (p *pacer) cuts(clock *clock) []time.Time {
	slot := clock.local(p.slotAfter(clock.now()))
	return []time.Time{slot, slot.Add(p.interval), slot.Add(2 * p.interval)}
}

// patience is how long after its slot a block is waited for, when its proposer seems well.
func (p *pacer) patience() time.Duration {
	return min(max(p.interval, 400*time.Millisecond), 3*time.Second)
}

// maxStampLead is how far a stamp may be ahead of a validator's clock.
const maxStampLead = 4 * clockSlack

// timely reports whether a block's stamp is near enough to the time at which its proposal arrived. A call's
// deadline counts from the stamp. Later rounds allow more, so that slow machines still come to agree.
func (p *pacer) timely(stamp, arrived time.Time, round int32) bool {
	age, more := arrived.Sub(stamp), time.Duration(round)*p.patience()/2
	return age >= -maxStampLead-more && age <= maxStampLead+p.patience()+more
}

// Phase is the phase of a network's nth CometBFT ledger, counting from 0: none, a half of the
// interval, a quarter, three quarters, and so on. A delivery needs some tens of milliseconds from one
// ledger's cut to the next one's mempool, so two ledgers that cut at nearly the same moment would
// lose a block on every round trip, for good.
func Phase(nth int, interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * float64(bits.Reverse16(uint16(nth))) / (1 << 16))
}
