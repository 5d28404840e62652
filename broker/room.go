package broker

import "tidewater.example/ferry/internal/wire/route"

// Windows are sized for an outage, and a ledger gives one to every peer. If a service stopped, all of its callers would
// move theirs into its inboxes. So a ledger has one allowance for all inboxes, and its acks offer each peer a part of
// what is left. The peer keeps the other calls in its outboxes (R28). See journal/inbox-room.md.
const (
	// inboxBlocks is the allowance, in blocks' bytes.
	inboxBlocks = 128
	// While the inboxes hold under one part in so many of it, peers have only their windows to keep to.
	unstatedParts = 8
	// A peer may have one part in so many of what is left at each callee.
	offeredParts = 16
	// Each pair may have one part in so many of that, whatever its callee holds, so one that is stuck stops no other.
	pairParts = 64
)

// noteStored counts a call that is written to an inbox.
func (b *Block) noteStored(m *route.Message) {
	if m.Kind == route.Call {
		b.agenda.stored += loadOf(m)
	}
}

// noteUnstored comes before a pair's head is finished. It allows for calls that were stored under rules 4.
func (b *Block) noteUnstored(p *pair, head *route.Message) {
	if p.received-p.done > uint64(p.arrived) {
		b.agenda.stored -= min(b.agenda.stored, loadOf(head))
	}
}

// offeredRoom is the load that a peer may have at one callee, or zero for any.
func (b *Block) offeredRoom() uint64 {
	if b.env.Proposal.DiskLow {
		return leastFlight
	}
	allowance, stored := inboxBlocks*uint64(b.env.Bytes), b.agenda.stored
	if stored <= allowance/unstatedParts {
		return 0
	}
	return max(leastFlight, (allowance-min(allowance, stored))/offeredParts)
}

// noteUnsealed counts a message that enters its pair's outbox.
func (b *Block) noteUnsealed(o *outgoing) {
	if o.message.Kind == route.Call {
		b.calleeOf(o.pair).unsealed += loadOf(&o.message)
	}
}

// noteSealed counts one that leaves it, and allows for those of rules 4.
func (b *Block) noteSealed(o *outgoing) {
	if o.message.Kind == route.Call {
		callee := b.calleeOf(o.pair)
		callee.unsealed -= min(callee.unsealed, loadOf(&o.message))
	}
}

// calleeOf returns a source's share, which will be written.
func (b *Block) calleeOf(p *pair) *share {
	b.readShares(p)
	b.touch(p)
	return p.callee
}

func (u *usage) load() uint64 { return u.calls*callLoad + u.bytes }

// mayLackRoom is false if all of the route's open calls would fit one callee's room.
func (r *peerRoutes) mayLackRoom() bool {
	return r.flight.room > 0 && r.outbound.load() > r.flight.room
}

// lacksRoom reports whether a pair's outbox must wait for a receipt.
func (b *Block) lacksRoom(p *pair) bool {
	if !p.source || !p.routes.mayLackRoom() || p.usage.calls <= p.outbox.len() {
		return false
	}
	b.readShares(p)
	room, atPeer := p.routes.flight.room, p.usage.load()/p.usage.calls*(p.usage.calls-p.outbox.len())
	return atPeer >= room/pairParts && p.callee.load() >= room+p.callee.unsealed
}

// unpark gives the pairs that lacked room their turns again, in a block that has heard from the peer.
func (b *Block) unpark(r *peerRoutes) {
	for q := &r.unsealed; r.heard && q.parked.len() > 0; {
		q.calls.push(b.pop(&q.parked))
	}
}
