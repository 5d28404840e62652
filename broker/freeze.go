package broker

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// freeze stops intake from a peer that has contradicted itself, and keeps the delivery (R15).
func (b *Block) freeze(r *peerRoutes, evidence []byte, contradiction error) {
	r.frozen, r.frozenFrom, r.dirty = freezeCode(contradiction), b.env.Height, true
	b.noteMoved(r.peer.Name)
	b.store.Set(b.keys.numbered(tagEvidence, r.id, b.env.Height), evidence)
	b.notice(event.Frozen, r.peer.Name, cleanText(contradiction.Error()))
}

// thaw resumes intake at the same cursor. The evidence stays.
func (b *Block) thaw(peer string) error {
	r := b.routesWith(peer)
	if r == nil || r.frozen == "" {
		return fmt.Errorf("%.80q is not a frozen peer", peer)
	}
	if r.gone() {
		return errors.New(goneForGood(r))
	}
	r.frozen, r.dirty = "", true
	b.noteMoved(r.peer.Name)
	b.wakeWaitlist(r)
	b.notice(event.Thawed, peer, "")
	return nil
}

// pardon is the moment of a peer's last thaw, told in two ways. A seal is later if either says so.
type pardon struct {
	// untilMs is that moment by the peer's clock, as well as it is known.
	untilMs int64
	// head is the last segment cut for the peer by then.
	head uint64
}

func (s *state) pardon(r *peerRoutes) (p pardon, granted bool) {
	// Nearly every peer was never frozen, and needs no read.
	if r == nil || r.frozenFrom == 0 {
		return pardon{}, false
	}
	stored := s.reader.Get(s.keys.plain(tagPardon, r.id))
	if stored == nil {
		return pardon{}, false
	}
	in := codec.NewReader(stored)
	p = pardon{in.Int(), in.Uint()}
	mustDecode("pardon", in.Done())
	return p, true
}

func (b *Block) setPardon(r *peerRoutes, p pardon) {
	b.set(b.keys.plain(tagPardon, r.id), codec.AppendUints(b.value[:0], uint64(p.untilMs), p.head))
}

// noteLead keeps how far a frozen peer's clock was ahead. Its admin may be unable to read this block by the thaw.
func (b *Block) noteLead(r *peerRoutes, attestedMs int64) {
	if leadMs := uint64(max(0, attestedMs-b.nowMs)); leadMs != b.leadMs(r) {
		b.set(b.keys.plain(tagEvidence, r.id), codec.AppendUints(b.value[:0], leadMs))
	}
}

func (b *Block) leadMs(r *peerRoutes) uint64 {
	stored := codec.NewReader(b.store.Get(b.keys.plain(tagEvidence, r.id)))
	return stored.Uint()
}

func (b *Block) grantPardon(thaw *registry.Thaw) {
	r := b.routesWith(thaw.Peer)
	earlier, _ := b.pardon(r)
	untilMs := b.nowMs + int64(min(max(thaw.AheadMs, b.leadMs(r)), uint64(math.MaxInt64-b.nowMs)))
	b.setPardon(r, pardon{max(earlier.untilMs, untilMs), r.head.Segment})
}

// endPardon keeps a peer's new validators from inheriting an allowance for the clock of the old ones.
func (b *Block) endPardon(peer string) {
	r := b.routesWith(peer)
	if r != nil {
		b.noteLead(r, 0)
	}
	if p, granted := b.pardon(r); granted {
		b.setPardon(r, pardon{min(p.untilMs, b.nowMs), p.head})
	}
}

// pardons reports whether a seal with this ack and time may be from before the peer's last thaw. See journal/thaw.md.
func (s *state) pardons(r *peerRoutes, ack route.Cursor, attestedMs int64) bool {
	p, granted := s.pardon(r)
	if !granted || attestedMs > p.untilMs {
		return false
	}
	// The number alone shows nothing, since old evidence may ack segments that were still to come.
	acksLater := ack.Segment > p.head &&
		(ack == r.acked || ack.Segment > r.acked.Segment && ack.Segment <= r.head.Segment &&
			ack == s.segmentRecord(r, ack.Segment).head)
	return !acksLater
}

// Pardons reports whether a contradiction under this attested seal would get ErrPardoned, and freeze nobody.
func (v *View) Pardons(seal *route.Seal, attestedMs int64) bool {
	return v.pardons(v.routesWith(seal.Source), seal.Ack, attestedMs)
}

// Evidence is what a peer was last frozen for.
type Evidence struct {
	// Height is the block that froze it.
	Height   uint64
	Delivery []byte
	// AttestedMs is the time of the delivery's block, or zero if the peer's present validators did not attest it.
	AttestedMs int64
}

// Evidence returns false if the peer was never frozen.
func (v *View) Evidence(peer string) (Evidence, bool) {
	r := v.routesWith(peer)
	if r == nil || r.frozenFrom == 0 {
		return Evidence{}, false
	}
	raw := bytes.Clone(v.reader.Get(v.keys.numbered(tagEvidence, r.id, r.frozenFrom)))
	delivery, err := route.DecodeDelivery(raw)
	mustDecode("evidence", err)
	attested, _ := v.broker.config.Verifier.Check(v.receiver(r).Root, delivery.Proof)
	return Evidence{r.frozenFrom, raw, attested.TimeMs}, true
}
