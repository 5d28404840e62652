package broker

import (
	"cmp"

	"tidewater.example/ferry/internal/wire/codec"
)

// No ack says how full the link was, but one that ends in the middle of a block's segments shows that it was busy. If
// such acks also keep falling behind, the link is the limit. The source then seals only what that moves, so the queue
// is in the outboxes, where pairs take turns (R27). See journal/far-links.md.

// A draft of bulkyDraft bytes takes long enough to cross a link for its order to matter.
const bulkyDraft = 8 << 20

// narrowness is what acks have shown of a route's link. It is zero while they keep up.
type narrowness struct {
	// ackedMs is when the last came, and lateMs how overdue the oldest segment then was.
	ackedMs, lateMs uint64
	// limits says that the flight's limit follows the link.
	limits bool
}

func (n narrowness) append(out []byte) []byte {
	if n == (narrowness{}) {
		return out
	}
	var limits uint64
	if n.limits {
		limits = 1
	}
	return codec.AppendUints(out, n.ackedMs, n.lateMs, limits)
}

func (n *narrowness) read(r *codec.Reader) { *n = narrowness{r.Uint(), r.Uint(), r.UpTo(1) == 1} }

// followLink revises what pace has made of the block's acks. before is the flight as the block found it.
func (b *Block) followLink(r *peerRoutes, before *flight, blockMs uint64) {
	f, last, nowMs := &r.flight, before.link, uint64(b.nowMs)
	if r.landed.load == 0 {
		return
	}
	if f.link = (narrowness{}); r.landed.fill >= nearlyFullBlock || f.load == 0 && !last.limits {
		return
	}
	lateMs, split := b.leftBehind(r, before.tripMs)
	limited := last.limits && f.limit > 0
	if split || limited {
		f.tripMs = min(f.tripMs, cmp.Or(before.tripMs, f.tripMs)) // A queue is no part of the round trip.
	}
	if !limited && lateMs <= max(blockMs, graceMs/2) {
		return
	}
	// This keeps the link busy until the next ack has come.
	moves := r.landed.load + r.landed.load*f.tripMs/max(nowMs-min(nowMs, last.ackedMs), blockMs)
	f.link = narrowness{nowMs, lateMs, true}
	switch {
	case limited && split:
		f.limit, f.link.lateMs = max((before.limit+moves)/2, leastFlight), max(lateMs, blockMs)
	case limited && max(lateMs, last.lateMs) > blockMs/4:
		// The ack may have ended with a block by chance, or the trip may have grown.
		f.limit = before.limit + before.limit/16
	case limited:
		f.limit = before.limit + before.limit/2
	case split && last.lateMs > 0 && lateMs >= last.lateMs:
		f.limit = max(moves, leastFlight)
	default: // A backlog that is draining needs no limit.
		f.link.limits = false
	}
}

// leftBehind returns how overdue the oldest unacked segment is, and whether part of its block has been acked.
func (b *Block) leftBehind(r *peerRoutes, tripMs uint64) (lateMs uint64, split bool) {
	if r.flight.load < leastFlight || tripMs == 0 {
		return 0, false
	}
	cutMs := b.segmentRecord(r, r.acked.Segment+1).cutMs
	return uint64(max(0, b.nowMs-cutMs-int64(tripMs))), cutMs == r.landed.lastCutMs
}

// putLightPairsFirst keeps the pairs that have little in a bulky draft from waiting while the rest crosses the link.
func (b *Block) putLightPairsFirst(r *peerRoutes) {
	d := r.draft
	if d.size < bulkyDraft {
		return
	}
	all, sizes := make([]outgoing, 0, d.messages), map[*pair]uint64{}
	b.takeBack(r, func(o *outgoing) {
		all = append(all, *o)
		sizes[o.pair] += o.size()
	})
	for _, light := range [...]bool{true, false} {
		for i := range all {
			if (sizes[all[i].pair] <= d.segmentBytes) == light {
				d.add(&all[i])
			}
		}
	}
}
