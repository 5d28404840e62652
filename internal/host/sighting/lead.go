package sighting

import "time"

const (
	// A lead under harmlessLead makes no node ask its peer, so it is kept. A seal is on time if it comes as near to its
	// date.
	harmlessLead = assuredFor / 2
	// rightAfter is more than the dates of seals can differ that come all at once, and are all on time.
	rightAfter = 4 * harmlessLead
)

// A peerClock is what a peer's seals have shown of its clock, against this node's. Either may be the wrong one.
type peerClock struct {
	// lead is the most by which they have been dated ahead, since the clocks were last found to agree.
	lead time.Duration
	// segment is the latest that one has named. Only a later seal is news, since relays repeat theirs.
	segment uint64
	// onTimeFrom is the date of the first of the latest seals that all came on time, and onTimeLead is their lead.
	onTimeFrom time.Time
	onTimeLead time.Duration
}

// note ends a lead only on a series of seals, since any one may be as late as its clock is ahead.
func (c *peerClock) note(segment uint64, at, now time.Time) {
	ahead := at.Sub(now)
	if c.lead = max(c.lead, ahead); segment <= c.segment {
		return
	}
	switch c.segment, c.onTimeLead = segment, max(c.onTimeLead, ahead); {
	case ahead.Abs() >= harmlessLead:
		c.onTimeFrom, c.onTimeLead = time.Time{}, 0
	case c.onTimeFrom.IsZero() || c.lead < harmlessLead:
		c.onTimeFrom = at
	case at.Sub(c.onTimeFrom) >= rightAfter:
		c.lead = c.onTimeLead
	}
}

func (v *vigil) leadOf(peer string) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.sourceOf(peer).lead
}
