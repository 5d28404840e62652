package broker

import (
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A destination bounds the calls that one peer has pending, and the bytes of its legs. So a source gives each long call
// a place until that call's own receipt or ending shows that the destination is done with it, and no honest destination
// lacks room for what an honest source has saved (L1). See journal/long-places.md.

// longPlaces is the part of a route's or a callee's tally that counts them.
type longPlaces struct {
	// counted are the open calls that were given a place, or need none. The others were saved under rules 5.
	counted uint64
	// taken places may be those of legs whose deals have had their outcomes. Only legs have bytes.
	taken, bytes uint64
	// movedMs is when a place was last taken or freed under rules 8, while any is taken.
	movedMs int64
}

// A long window stands still once no place has been taken or freed for so long, and for so many intervals.
const (
	longStandstill          = 10 * time.Second
	longStandstillIntervals = 10
)

func (b *Block) noteLongMove(places *longPlaces) {
	if places.movedMs = 0; places.taken > 0 && b.settings.isGuarded() {
		places.movedMs = max(0, b.nowMs) // A rehearsal has no time.
	}
}

func (b *Block) standsStill(places *longPlaces) bool {
	patience := max(longStandstill, longStandstillIntervals*b.env.Interval)
	// No place could be freed during the ledger's own outages, so its time since the move is at least each of these.
	c := b.stall()
	sinceMs := max(min(b.nowMs-places.movedMs, c.nowMs-c.resumedMs), c.nowMs-places.movedMs)
	return places.taken > 0 && sinceMs >= patience.Milliseconds()
}

// longOwners name the two tallies in which a source's pair has its places.
func (p *pair) longOwners() [2][]byte { return [...][]byte{p.routes.id, p.calleeID()} }

func keptBytes(call *route.Message) uint64 {
	if !call.Leg {
		return 0
	}
	return uint64(len(call.Body))
}

func (b *Block) openLong(s *send, record *callRecord) {
	p, size := s.pair, keptBytes(&s.message)
	if record.placed = true; !s.placeless {
		b.set(b.keys.numbered(tagLongPlace, p.id, s.message.Index), codec.AppendUints(b.value[:0], size))
	}
	for _, owner := range p.longOwners() {
		b.editLongTally(owner, func(t *longTally) {
			if t.open, t.places.counted = t.open+1, t.places.counted+1; !s.placeless {
				t.places.taken, t.places.bytes = t.places.taken+1, t.places.bytes+size
				b.noteLongMove(&t.places)
			}
		})
	}
}

// closeLong follows a call's outcome.
func (b *Block) closeLong(p *pair, placed bool) {
	for _, owner := range p.longOwners() {
		b.editLongTally(owner, func(t *longTally) {
			if t.open--; placed {
				t.places.counted--
			}
		})
	}
}

// freeLongPlace does nothing for a call that has none.
func (b *Block) freeLongPlace(p *pair, index uint64) {
	key := b.keys.numbered(tagLongPlace, p.id, index)
	stored := codec.NewReader(b.store.Get(key))
	if stored.Len() == 0 {
		return
	}
	b.store.Delete(key)
	size := stored.Uint()
	for _, owner := range p.longOwners() {
		b.editLongTally(owner, func(t *longTally) {
			t.places.taken, t.places.bytes = t.places.taken-1, t.places.bytes-size
			b.noteLongMove(&t.places)
		})
	}
}

// longLimits are those of a pair's two tallies.
func (p *pair) longLimits() [2]usage {
	terms := &p.routes.peer.Send
	return [2]usage{
		{calls: routeLongWindows * terms.RouteCalls, bytes: terms.RouteBytes},
		{calls: terms.RouteCalls, bytes: terms.RouteBytes / routeLongWindows},
	}
}

// outgrowsLong reports which of those a handler's own calls would pass with one more, even if nothing were open.
func (h *handlerContext) outgrowsLong(p *pair, op *txn.Op) (whole, half bool) {
	size, own, limits := keptBytes(&route.Message{Leg: op.Deal, Body: op.Body}), h.reservedLong(p), p.longLimits()
	passes := func(i int) bool {
		return h.queued && (own[i].calls >= limits[i].calls || own[i].bytes+size > limits[i].bytes)
	}
	return passes(0), passes(1)
}

// A longLimit is one that a call would exceed, with the places of its window.
type longLimit struct {
	name, unit string
	limit      uint64
	places     longPlaces
}

// fullLongWindow is fullWindow for the two windows that only long calls use. It returns nil if both have room.
func (h *handlerContext) fullLongWindow(p *pair, op *txn.Op) *longLimit {
	limits, who := p.longLimits(), h.claimant()
	if _, half := h.outgrowsLong(p, op); half {
		limits[1] = limits[0] // The half is only for fairness, and no wait would make this run fit it.
	}
	names := [2]string{"the route", "the callee's half of the route"}
	size, reserved := keptBytes(&route.Message{Leg: op.Deal, Body: op.Body}), h.reservedLong(p)
	for i, owner := range p.longOwners() {
		t := h.block.longTally(owner)
		taken := t.places.taken + t.open - t.places.counted
		window := usage{
			calls: taken + reserved[i].calls, bytes: t.places.bytes + reserved[i].bytes,
			outcomes: t.open - min(t.open, taken),
		}
		switch use := demand(&window, size, limits[i], who); {
		case use.calls > limits[i].calls:
			return &longLimit{names[i], "open long calls", limits[i].calls, t.places}
		case op.Deal && use.bytes > limits[i].bytes:
			return &longLimit{names[i], "bytes in open legs", limits[i].bytes, t.places}
		}
	}
	return nil
}

// reservedLong is what the run's earlier calls will add to a pair's two tallies.
func (h *handlerContext) reservedLong(p *pair) (reserved [2]usage) {
	for i := range h.sends {
		s := &h.sends[i]
		for at, shares := range [...]bool{true, s.pair.name.To == p.name.To} {
			if shares && s.message.Long && s.pair.routes == p.routes {
				reserved[at].calls++
				reserved[at].bytes += keptBytes(&s.message)
			}
		}
	}
	return reserved
}
