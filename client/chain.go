package client

import ferryv1 "tidewater.example/ferry/api/ferry/v1"

// After a refusal for want of room a chain has at least leastAllowed calls out, and each call that
// ends makes way for allowedGrowth more. So a stuck pair resends little, and a freed one is soon at full rate.
const (
	leastAllowed  = 16
	allowedGrowth = 16
)

// chain is calls that must be saved in order: a Sender's on one pair, or a single call. After a
// refusal it goes back to that call, because all that follow will be refused too.
//
// Each call names only the one before it, and a key that already has a call satisfies whoever names it. So a call
// goes out only once the one before it cannot be saved ahead of its own turn. See journal/sender-order.md.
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
	// passes counts the times that it has gone back.
	passes int
	sender *Sender
	pair   pairName
}

func (c *chain) broken() bool { return c.failed != "" }

// inTurn reports whether every call before the one at place i is known to be saved.
func (c *chain) inTurn(i int) bool { return i == 0 && !c.broken() }

// allows reports whether the chain has a call at place i, and room for it to be out.
func (c *chain) allows(i int) bool {
	return !c.paused && i < len(c.calls) && (c.allowed == 0 || i < c.allowed)
}

// hasSendable reports whether the next call may go out now.
func (c *chain) hasSendable() bool {
	switch {
	case !c.allows(c.next):
		return false
	case c.next == 0, c.calls[c.next].keyIsUsed():
		return true
	}
	return c.calls[c.next-1].keyIsUnused() || c.inTurn(c.next-1)
}

// after is the key that the call at place i names. It is none that is known to be saved: the ledger may have
// forgotten that by now.
func (c *chain) after(i int) string {
	switch p := c.calls[i]; {
	case !p.follows:
		return p.call.After
	case i == 0:
		return c.failed
	}
	return c.calls[i-1].link
}

// goBack makes p the next call to be sent, unless an earlier one is.
func (c *chain) goBack(p *Pending, full bool) {
	if p.place-c.gone >= c.next {
		return
	}
	c.next, c.passes = p.place-c.gone, c.passes+1
	if full {
		c.allowed, c.goneAtRefusal = max(leastAllowed, c.next+2*(c.gone-c.goneAtRefusal)), c.gone
	}
}

// dropFinished removes the answered calls from the front. Only the first call's failure dooms the next: those
// before a later one may yet be saved.
func (c *chain) dropFinished() {
	for len(c.calls) > 0 && c.calls[0].finished {
		switch p := c.calls[0]; {
		case c.broken() && p.foundKeyUsed():
			// The ledger did not look at its After, so its answer says nothing of the call that failed.
		case p.err != nil:
			c.failed = p.link
		default:
			c.failed = ""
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
	return p.saved.Duplicate || p.err != nil && p.use == keyUsed || hasCause(p.err, ferryv1.Cause_CAUSE_CONFLICT)
}
