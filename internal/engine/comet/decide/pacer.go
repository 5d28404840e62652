package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const (
	// clockSlack is how far this node's clock may be from its peers' before it goes by theirs. It is more than
	// a message takes between continents, since that delay makes a peer's clock look slow.
	clockSlack = 250 * time.Millisecond
	// maxStampLead is how far a stamp may be ahead of a validator's clock.
	maxStampLead = 4 * clockSlack
)

// LedgerTime is this machine's, unless too many validators' clocks disagree with it. So wrong clocks on under a third
// of the validators change nothing, even on those.
//
// If more are wrong, nobody can tell which, and none would vote for the other side's stamps. All then go by the middle
// clock. Of two middle ones that is the earlier, since a ledger's time can never be taken back.
func LedgerTime(own time.Time, readings []time.Time, validators int) time.Time {
	faulty := quorum.Faulty(validators)
	if len(readings) <= 2*faulty {
		return own
	}
	slices.SortFunc(readings, time.Time.Compare)
	low, middle, high := readings[faulty], readings[(len(readings)-1)/2], readings[len(readings)-1-faulty]
	switch {
	case own.Sub(middle).Abs() > maxStampLead/2:
		return middle
	case low.Sub(own) > clockSlack:
		return low
	case own.Sub(high) > clockSlack:
		return high
	}
	return own
}

// SavedSlots is how many unused slots a ledger keeps. A node that misses all their blocks at once must still be able to
// get them whole from its peers.
const SavedSlots = 8

// Pacer is a ledger's budget of blocks. Slots come on a grid of the Unix clock, and each block uses one up. Every
// validator keeps the budget when it votes as well as when it proposes, so no minority can force the pace.
type Pacer struct {
	Interval, Phase time.Duration
	// Saves is how many more of the slots that have passed unused may follow a block at once.
	Saves int
}

// plan gives the slot after a block that had this slot and stamp, and is decided now. A slot that has passed is taken
// at once, which is also how a node that is catching up never waits.
//
// A node that has just started does not know the block's slot, and counts on no saved one. If it then sees blocks
// decided well before their slots, the others had some, or the clock was set back. It owes nothing for those.
func (p Pacer) plan(slot, stamp, now time.Time) time.Time {
	if slot.IsZero() {
		slot = stamp
	}
	used := later(slot, stamp.Add(-time.Duration(p.Saves)*p.Interval))
	if latest := now.Add(p.Interval / 2); used.After(latest) {
		used = latest
	}
	return p.SlotAfter(used)
}

// charge gives the last slot that a block has used up, if it was decided so long after it was due. A slow block takes
// saved slots too, so a ledger saves only by having no work, and never by falling behind.
func (p Pacer) charge(slot, stamp time.Time, took time.Duration) time.Time {
	if slot.IsZero() || !stamp.After(slot) {
		return slot
	}
	return slot.Add(min(took.Round(p.Interval), stamp.Sub(slot)))
}

// SlotAfter is the first slot after a time of the ledger's clock.
func (p Pacer) SlotAfter(t time.Time) time.Time {
	return t.Add(p.Interval - (time.Duration(t.UnixNano())-p.Phase)%p.Interval)
}

// Patience is how long after its slot a block is waited for, when its proposer seems well.
func (p Pacer) Patience() time.Duration {
	return min(max(p.Interval, 400*time.Millisecond), 3*time.Second)
}

// timely reports whether a block's stamp was near enough to the time at which its proposal arrived. A call's
// deadline counts from the stamp. Later rounds allow more, so that slow machines still come to agree.
func (p Pacer) timely(age time.Duration, round int32) bool {
	more := time.Duration(round) * p.Patience() / 2
	return age >= -maxStampLead-more && age <= maxStampLead+p.Patience()+more
}
