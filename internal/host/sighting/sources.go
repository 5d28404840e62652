package sighting

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// Only a call's source can have refunded it, by a settlement. So a node keeps track of how lately each source is known
// not to have made one. See journal/dismissals.md.

// assuredFor is how long that holds, unless the node stands still. Two admins take longer to settle, and a shorter time
// would have every route of an overloaded network ask.
const assuredFor = 30 * time.Second

// heldFor outlasts the time between two looks at a delivery that waits.
const heldFor = 3 * wake.Beat

type source struct {
	peerClock
	assured time.Time
	// asked is when the last question began. awaited is when the first of a series did, until that is over.
	asked, awaited time.Time
	// dueAt is when the next question may begin. It is zero while one is open, since two would share a thin link.
	dueAt time.Time
	// held is when a delivery was last found to wait for the peer.
	held, warned time.Time
	challenge    challenge
}

// sourceOf needs the lock, as isWithin does.
func (v *vigil) sourceOf(peer string) *source {
	if v.sources[peer] == nil {
		v.sources[strings.Clone(peer)] = new(source)
	}
	return v.sources[peer]
}

func (v *vigil) isWithin(then time.Time, age time.Duration) bool {
	return !then.Before(v.woke) && !isOlder(then, age)
}

// Assured takes the time, by a peer's clock, at which that sealed a segment. A ledger seals none after it has settled.
func (b *Book) Assured(peer string, segment uint64, at time.Time) {
	b.vigil.mu.Lock()
	s, now := b.vigil.sourceOf(peer), time.Now()
	s.note(segment, at, now)
	age := now.Sub(at.Add(-s.lead))
	b.vigil.mu.Unlock()
	// One that is still well ahead may be of any age.
	if at.Sub(now) < fresh {
		b.assure(peer, now.Add(-age))
	}
}

// assure reports whether the peer's calls may now be run.
func (b *Book) assure(peer string, at time.Time) bool {
	v := &b.vigil
	v.lock()
	defer v.mu.Unlock()
	s := v.sourceOf(peer)
	if at.After(s.assured) {
		if s.assured = at; v.isWithin(at, assuredFor) && !s.held.IsZero() {
			s.held = time.Time{}
			wake.Raise(b.config.Released)
		}
	}
	return v.isWithin(s.assured, assuredFor)
}

// Holds reports whether a delivery must stay out of blocks, since its source may have settled what it brings. Receipts
// need not wait for that. Like IsAsking, it begins any question that is due, and does not wait.
func (b *Book) Holds(d *route.Delivery) bool {
	if b.config.AskSource == nil {
		return false
	}
	v, peer := &b.vigil, d.Seal.Source
	v.lock()
	defer v.mu.Unlock()
	s, assured := b.renew(peer)
	if assured || !d.Has(route.Call, route.Word) {
		return false
	}
	s.held, v.held = v.ran, v.ran
	if s.awaited.IsZero() && isOlder(s.warned, time.Minute) {
		s.warned = v.ran
		b.logger.Warn("a peer's old calls wait until its nodes say that it has not settled with this ledger",
			"peer", peer)
	}
	return true
}

// IsHeld reports whether Holds has lately been true of a peer's delivery, and would be still.
func (b *Book) IsHeld(peer string) bool {
	b.vigil.mu.Lock()
	defer b.vigil.mu.Unlock()
	s := b.vigil.sources[peer]
	return s != nil && time.Since(s.held) < heldFor
}

// HasHeld reports whether it has lately been true of any.
func (b *Book) HasHeld() bool {
	b.vigil.mu.Lock()
	defer b.vigil.mu.Unlock()
	return time.Since(b.vigil.held) < heldFor
}

// IsAsking reports whether a peer may have settled, and has yet to have its chance to say so. That lasts for
// VigilPatience at most, and does not come again until the peer has been heard or the node has stood still.
func (b *Book) IsAsking(peer string) bool {
	b.vigil.lock()
	defer b.vigil.mu.Unlock()
	s, assured := b.renew(peer)
	return !assured && !s.awaited.IsZero()
}

// renew needs the lock. It asks ahead of time, so that a steady flow of old deliveries never waits.
func (b *Book) renew(peer string) (_ *source, assured bool) {
	v := &b.vigil
	s := v.sourceOf(peer)
	due := s.asked.Before(v.woke) || !s.dueAt.IsZero() && !v.ran.Before(s.dueAt)
	if due && !v.isWithin(s.assured, assuredFor/2) && v.ctx.Err() == nil {
		b.askSource(strings.Clone(peer), s)
	}
	return s, v.isWithin(s.assured, assuredFor)
}

// rootOf is zero while the node has no state. Its peer's word then takes a quorum of all its nodes.
func (b *Book) rootOf(peer string) route.TrustRoot {
	incoming, err := b.config.Incoming(peer)
	if err != nil {
		return route.TrustRoot{}
	}
	return incoming[0].Root
}

func (b *Book) askSource(peer string, s *source) {
	v, began := &b.vigil, time.Now()
	if silent := s.assured.Before(s.asked); !silent || s.asked.Before(v.woke) {
		s.awaited = began
	}
	s.asked, s.dueAt = began, time.Time{}
	b.beginQuestion(assuredFor, func(ctx context.Context, _ func()) {
		if own, err := b.config.Registry(); err == nil {
			b.config.AskSource(ctx, own, peer, b.rootOf(peer), v.dismissed.Store, func() { b.assure(peer, began) })
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		if !s.asked.Equal(began) {
			return
		}
		// After a slow failure the ledger's nodes fall out of step, and so out of each other's way.
		if s.dueAt = began.Add(renewAfter); s.assured.Before(began) {
			s.dueAt = s.dueAt.Add(rand.N(3*time.Since(began) + 1))
		}
	}, func() {
		if s.awaited.Equal(began) {
			s.awaited = time.Time{}
		}
	})
}
