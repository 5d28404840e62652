package client

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// After a refusal for want of room or of order a chain has at least leastAllowed calls out, and each call that
// ends makes way for allowedGrowth more. So a stuck pair resends little, and a freed one is soon at full rate.
const (
	leastAllowed  = 16
	allowedGrowth = 16
)

// chain is calls that must be saved in order: a Sender's on one pair, or a single call. After a
// refusal it goes back to that call, because all that follow will be refused too.
//
// Each call names only the one before it, whose key may have been saved out of turn by another attempt. So unless
// that cannot be, it names that call's own after too. See journal/sender-order.md.
type chain struct {
	calls []*Pending
	// gone counts the calls that have left its front, and next is the first of calls yet to be sent.
	gone, next int
	// queued says that the chain is in the pipeline's ready list; paused, that it waits out a refusal.
	queued, paused bool
	// allowed is how many of calls may be out, or zero for all. goneAtRefusal is gone when it last shrank.
	allowed, goneAtRefusal int
	// failed is the link of the call that broke the chain, which the first of calls must follow. It is empty while
	// all that have left the front are saved.
	failed string
	// keyWasUsed says that the last call to leave the front found its key used, so that it met no strict after.
	keyWasUsed bool
	// lost says that it is broken by a call whose key has no call, as far as the client knows.
	lost bool
	// handovers are its markers whose deals must wait until what is before them is saved.
	handovers []*Pending
	sender    *Sender
	pair      pairName
}

func (c *chain) broken() bool { return c.failed != "" }

// inTurn reports whether every call before the one at place i is known to be saved.
func (c *chain) inTurn(i int) bool { return i == 0 && !c.broken() }

// hasSendable reports whether the next call may go out now.
func (c *chain) hasSendable() bool {
	return !c.paused && c.next < len(c.calls) && (c.allowed == 0 || c.next < c.allowed) && !c.calls[c.next].isHeld()
}

// before returns nil for the first of a chain.
func (p *Pending) before() *Pending {
	if ahead := p.place - p.chain.gone; ahead > 0 {
		return p.chain.calls[ahead-1]
	}
	return nil
}

// isHeld reports whether a chain must stop at this place for now, since no after could keep its order.
func (p *Pending) isHeld() bool {
	early := p.guarded && p.before() != nil || slices.ContainsFunc(p.markers, (*Pending).waitsItsTurn)
	return p.deal != nil || early && !p.finished
}

// link is what names the call at place i, and is met only once that call and all before it are saved.
func (c *chain) link(i int) string {
	p := c.calls[i]
	if c.inTurn(i) {
		return p.name
	}
	return txn.StrictAfter(txn.FitKey(p.service, p.name), p.after)
}

// after is what the call at place i is sent with.
func (c *chain) after(i int) string {
	if p := c.calls[i]; p.unless != "" {
		return txn.Unless(p.service, p.unless, c.forerunner(i))
	}
	return c.forerunner(i)
}

// forerunner names the call that the one at place i must follow. It is no key that is known to be saved: the ledger may
// have forgotten that by now.
func (c *chain) forerunner(i int) string {
	switch p := c.calls[i]; {
	case p.followsALoss():
		return p.markers[0].name
	case !p.follows, p.guarded && i == 0 && !c.lost:
		return p.call.After
	case i == 0:
		return c.failed
	}
	return c.link(i - 1)
}

// mayYetFollow reports whether a call that was refused as out of order is worth sending again. Waiting helps only if
// it is this client that is still saving the call before, or if the call would now name another.
func (c *chain) mayYetFollow(p *Pending) bool {
	if !p.follows || p.guarded || p.followsALoss() {
		return false
	}
	return p.place > c.gone || (!c.broken() || c.keyWasUsed) && p.after != c.after(0)
}

// goBack makes p the next call to be sent, unless an earlier one is.
func (c *chain) goBack(p *Pending, shrink bool) {
	if p.place-c.gone >= c.next {
		return
	}
	c.next = p.place - c.gone
	if shrink {
		c.allowed, c.goneAtRefusal = max(leastAllowed, c.next+2*(c.gone-c.goneAtRefusal)), c.gone
	}
}

// dropFinished removes the answered calls from the front. Only the first call's failure dooms the next: those
// before a later one may yet be saved.
func (c *chain) dropFinished() {
	for len(c.calls) > 0 && c.calls[0].finished {
		p := c.calls[0]
		p.after, c.keyWasUsed = c.after(0), p.foundKeyUsed()
		switch {
		case c.broken() && c.keyWasUsed:
			// The ledger did not look at its After, so its answer says nothing of the call that failed.
		case p.err != nil:
			c.failed, c.lost = c.link(0), !c.keyWasUsed
		default:
			c.failed, c.lost = "", false
		}
		if c.allowed > 0 {
			c.allowed = min(c.allowed+allowedGrowth-1, roomBytes/callOverheadBytes)
		}
		c.calls[0] = nil
		c.calls, c.gone, c.next = c.calls[1:], c.gone+1, max(c.next-1, 0)
	}
}

// foundKeyUsed reports whether the call's answer shows that its key had a call already.
func (p *Pending) foundKeyUsed() bool {
	return p.saved.Duplicate || hasCause(p.err, ferryv1.Cause_CAUSE_CONFLICT)
}
