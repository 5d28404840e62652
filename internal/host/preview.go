package host

import (
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A destination keeps a preview opened and hashed. It enters the mempool only once its attestation has
// passed the usual check (R11, R12).
const (
	// maxKeptPreviews and maxKeptPreviewBytes bound one stream's. The oldest make room.
	maxKeptPreviews     = 1024
	maxKeptPreviewBytes = 32 << 20
)

// previews are those that one stream sent, oldest first. No other stream can complete or displace them.
type previews struct {
	kept  []*txn.Tx
	bytes int
}

func (p *previews) add(tx *txn.Tx) {
	p.kept, p.bytes = append(p.kept, tx), p.bytes+len(tx.Raw)
	for len(p.kept) > maxKeptPreviews || p.bytes > maxKeptPreviewBytes {
		p.bytes -= len(p.kept[0].Raw)
		p.kept = slices.Delete(p.kept, 0, 1)
	}
}

// take removes a route's previews up to a segment, and returns that segment's latest, or nil.
func (p *previews) take(peer string, segment uint64) (found *txn.Tx) {
	p.kept = slices.DeleteFunc(p.kept, func(tx *txn.Tx) bool {
		seal := &tx.Delivery.Seal
		if seal.Source != peer || seal.Head.Segment > segment {
			return false
		}
		if p.bytes -= len(tx.Raw); seal.Head.Segment == segment {
			found = tx
		}
		return true
	})
	return found
}

// keepPreview opens and hashes a preview, and tells the route's watchers. One that is of no use is dropped unanswered.
func (c *carry) keepPreview(encoded []byte) {
	raw := c.openPreview(encoded)
	delivery, err := route.DecodeDelivery(raw)
	if err != nil {
		return
	}
	peer, segment := delivery.Seal.Source, delivery.Seal.Head.Segment
	var now mempool.Route
	var registered bool
	c.intake.with(func(pool *mempool.Pool) { now, registered = pool.Route(peer) })
	c.previews.take(peer, now.Pending.Segment)
	if !registered || now.Frozen || segment <= now.Pending.Segment || delivery.CheckChain() != nil {
		return
	}
	c.previews.add(&txn.Tx{Raw: raw, Delivery: delivery})
	c.intake.with(func(pool *mempool.Pool) {
		if now, registered := pool.Route(peer); registered {
			notice := cursorOf(now)
			notice.Previewed = segment
			c.intake.tell(notice, c.outbox)
		}
	})
}

// completePreview fills in an attestation, and admits the result like any delivery.
func (c *carry) completePreview(a *ledgerv1.Attestation, from origin) *mempool.Candidate {
	tx := c.previews.take(a.GetPeer(), a.GetSegment())
	if tx != nil && len(tx.Delivery.Proof.Attestation) == len(a.GetAttestation()) {
		// Until now nothing else has held these bytes. The decoded attestation is a part of Raw.
		copy(tx.Delivery.Proof.Attestation, a.GetAttestation())
		return c.admitScreened(from, func(pool *mempool.Pool) *mempool.Candidate { return pool.ScreenDelivery(tx) })
	}
	return c.admitScreened(from, func(pool *mempool.Pool) *mempool.Candidate {
		missing := &mempool.Candidate{Admission: mempool.Gap, Peer: a.GetPeer(), Offered: a.GetSegment()}
		if now, registered := pool.Route(missing.Peer); registered && missing.Offered <= now.Pending.Segment {
			missing.Admission = mempool.Duplicate
		}
		return missing
	})
}
