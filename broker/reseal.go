package broker

import (
	"slices"
	"sort"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// askReseal has End seal a route's waiting segments again. A peer that has replaced this ledger's trust
// root by hand could otherwise never take those that the former validators attested (R14).
// See journal/trust-by-hand.md.
func (b *Block) askReseal(peer string) event.Result {
	r := b.routesWith(peer)
	switch {
	case r == nil:
		return refuse(event.Rejected, "%.80q is not a peer", peer)
	case b.lastOfFormerValidators(r) == r.acked.Segment:
		return refuse(event.TooLate, "the present validators attest all that waits for %s", peer)
	case !slices.Contains(b.resealing, r):
		b.resealing = append(b.resealing, r)
	}
	return event.Result{Code: event.Done}
}

// lastOfFormerValidators returns the last kept segment whose seal is from before the last rotation, or else acked.
func (b *Block) lastOfFormerValidators(r *peerRoutes) uint64 {
	rotations := b.settings.Rotations
	if len(rotations) == 0 {
		return r.acked.Segment
	}
	return r.acked.Segment + uint64(sort.Search(int(r.head.Segment-r.acked.Segment), func(i int) bool {
		return b.segmentRecord(r, r.acked.Segment+uint64(i)+1).height > rotations[len(rotations)-1]
	}))
}

// reseal works backwards, so that the segments which are left stay one run.
func (b *Block) reseal(r *peerRoutes, out *Output) {
	if b.rotation != nil {
		return // this block's validators are leaving too
	}
	last := b.lastOfFormerValidators(r)
	for number := last; number > r.acked.Segment && last-number < registry.MostResealed; number-- {
		record := b.segmentRecord(r, number)
		record.height, record.position = b.env.Height, uint64(len(out.Statements))
		b.set(b.keys.numbered(tagSegment, r.id, number), record.append(b.value[:0]))
		seal := b.sealOf(r, record.head)
		seal.Resealed = true
		out.Statements = append(out.Statements, seal.Statement())
	}
}
