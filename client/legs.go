package client

import (
	"context"
	"crypto/rand"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A ledger checks a deal's after on its first leg's pair alone. So on the other pairs the client keeps the order,
// with a marker in each chain. A marker is never sent, and ends as its deal does. See journal/deals-legs.md.

// maxHandovers bounds those of a chain. Each takes two waits for finality, so an app could otherwise queue calls for
// longer than their keys last.
const maxHandovers = 8

// awaitHandovers returns once each of a deal's chains has room for one more.
func (l *pipeline) awaitHandovers(ctx context.Context, deal *Pending, sender *Sender) error {
	for _, leg := range deal.call.Legs {
		pair := pairName{deal.call.From, leg.To, leg.Lane}
		for oldest := l.surplusHandover(sender, pair); oldest != nil; oldest = l.surplusHandover(sender, pair) {
			select {
			case <-oldest.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// surplusHandover returns the oldest of a pair's, if it has as many as it may.
func (l *pipeline) surplusHandover(sender *Sender, pair pairName) *Pending {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := sender.chains[pair]
	if c == nil {
		return nil
	}
	c.handovers = slices.DeleteFunc(c.handovers, func(marker *Pending) bool { return marker.finished })
	if len(c.handovers) < maxHandovers {
		return nil
	}
	return c.handovers[0]
}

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
			if deal.markers = append(deal.markers, marker); marker.isHandover() {
				marker.chain.handovers = append(marker.chain.handovers, marker)
			}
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

// isHandover reports whether a marker follows something that its deal cannot name, which is anything but a deal of the
// same first pair.
func (p *Pending) isHandover() bool {
	before := p.before()
	return before != nil && (before.deal == nil || before.deal.chain != p.deal.chain)
}

// waitsItsTurn reports whether a marker's deal could overtake what is before it.
func (p *Pending) waitsItsTurn() bool {
	return p.isHandover() || p.before() != nil && p.before().deal.attempts == 0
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
