package client

import (
	"crypto/rand"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A ledger checks a deal's after on its first leg's pair alone. So on the other pairs the client keeps the order,
// with a marker in each chain. A marker is never sent, and ends as its deal does. See journal/deals-legs.md.

// markLegs follows a call's joining its own chain. The caller holds the mutex.
func (l *pipeline) markLegs(deal *Pending, sender *Sender) {
	for _, leg := range deal.call.Legs {
		// No call has a random key, so whatever names a marker is refused as out of order.
		marker := &Pending{
			call: &ferryv1.Call{From: deal.call.From, To: leg.To, Lane: leg.Lane},
			done: make(chan struct{}), deal: deal, name: rand.Text(),
		}
		if !sender.chains[marker.pair()].endsWith(deal) {
			l.join(marker, sender)
			deal.markers = append(deal.markers, marker)
		}
	}
}

// endsWith reports whether the chain's last place is a deal's. It is false for nil.
func (c *chain) endsWith(deal *Pending) bool {
	if c == nil || len(c.calls) == 0 {
		return false
	}
	last := c.calls[len(c.calls)-1]
	return last == deal || last.deal == deal
}

// isHeld reports whether a chain must stop at this place for now.
func (p *Pending) isHeld() bool {
	return p.deal != nil || !p.finished && slices.ContainsFunc(p.markers, (*Pending).waitsItsTurn)
}

// waitsItsTurn reports whether a marker's deal could overtake what is before it. It cannot overtake a deal that has
// gone out on its own chain, since it names that one.
func (p *Pending) waitsItsTurn() bool {
	ahead := p.place - p.chain.gone
	if ahead <= 0 {
		return false
	}
	before := p.chain.calls[ahead-1].deal
	return before == nil || before.chain != p.deal.chain || before.attempts == 0
}

// followsALoss reports whether a deal is behind a call that failed on a later leg's pair. It is sent all the same,
// after a key that has no call, since its own key may have one.
func (p *Pending) followsALoss() bool {
	return slices.ContainsFunc(p.markers, func(marker *Pending) bool { return marker.chain.lost })
}

// finishMarkers passes a deal's answer on. One whose key had a call changes no other call's turn.
func (l *pipeline) finishMarkers(deal *Pending) {
	for _, marker := range deal.markers {
		if deal.foundKeyUsed() {
			l.finish(marker, Saved{Duplicate: true}, nil)
		} else {
			l.finish(marker, deal.saved, deal.err)
		}
	}
}
