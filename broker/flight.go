package broker

import (
	"cmp"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// A route is first in, first out, so a receipt waits for every call that was sealed before it. Once its peer's acks are
// late, a source therefore leaves its calls in their outboxes, and seals only enough of them to keep the peer busy
// (R27). Receipts and acks never wait for this. See journal/sealing-ahead.md.

const (
	// A call's load is its payload and this much more.
	callLoad = 1 << 10
	// A destination acks this much at once, so a source may wait for that ack.
	leastFlight = 256 << 10
	// firstFlight may be sealed for a peer that is silent, which then has work for the first round trip.
	firstFlight = 8 << 20
	// Deliveries are whole, so a block with this fill may have had no room for another.
	nearlyFullBlock = route.FullBlock * 7 / 8
	// graceMs keeps a hiccup between ledgers with short blocks from counting as lateness.
	graceMs = 1000
)

func loadOf(call *route.Message) uint64 { return callLoad + uint64(len(call.Body)) }

// flight is the calls that a route has sealed, and its peer has not acked.
type flight struct {
	load uint64
	// limit bounds the load, unless it is zero.
	limit uint64
	// tripMs is how long an ack takes if the peer has room.
	tripMs uint64
	// sinceMs is when the wait for the next ack began. It is zero while the load is too small to call for one.
	sinceMs int64
	// room is what the peer's last segment offered (R28).
	room uint64
	// link ends the route's record.
	link narrowness
}

func (f *flight) append(out []byte) []byte {
	return codec.AppendUints(out, f.load, f.limit, f.tripMs, uint64(f.sinceMs), f.room)
}

func (f *flight) read(r *codec.Reader) {
	*f = flight{load: r.Uint(), limit: r.Uint(), tripMs: r.Uint(), sinceMs: r.Int(), room: r.Uint()}
}

// hasRoom reports whether a call may follow so much more load. So the last one may go over the limit.
func (f *flight) hasRoom(drafted uint64) bool { return f.limit == 0 || f.load+drafted < f.limit }

func (f *flight) add(load uint64, nowMs int64) {
	if f.load += load; f.sinceMs == 0 && f.load >= leastFlight {
		f.sinceMs = nowMs
	}
}

// landing is the part of a flight that some acks end.
type landing struct {
	load uint64
	// weightedMs sums each segment's age times its weight, which is its load in calls.
	weight, weightedMs uint64
	lastCutMs          int64
	fill               uint64
}

func (l *landing) add(segment *segmentRecord, nowMs int64) {
	const longestMs = 1 << 24 // keeps the sum in range
	if weight := segment.load / callLoad; weight > 0 {
		l.load, l.weight, l.lastCutMs = l.load+segment.load, l.weight+weight, segment.cutMs
		l.weightedMs += weight * uint64(min(max(1, nowMs-segment.cutMs), longestMs))
	}
}

// pace sets the route's limit for this block, by the acks that the block has taken.
func (b *Block) pace(r *peerRoutes) {
	f, before := &r.flight, r.flight
	blockMs := uint64(max(1, b.env.Interval.Milliseconds()))
	if r.landed.load > 0 {
		f.land(&r.landed, blockMs)
	}
	if r.unsealed.calls.len() == 0 {
		f.limit = 0
	}
	b.followLink(r, &before, blockMs)
	if f.limit == 0 && f.sinceMs != 0 && b.nowMs-f.sinceMs > int64(2*f.targetMs(blockMs)+graceMs) {
		f.limit = max(before.load, firstFlight)
		r.dirty = r.dirty || r.unsealed.calls.len() > 0
	}
}

// targetMs is the age at which calls should be acked. It leaves the peer half a block of them to go on with.
func (f *flight) targetMs(blockMs uint64) uint64 { return f.tripMs + max(blockMs/2, f.tripMs/8) }

// land puts more or less load in the place of what was acked: as many times more as the peer's block had room for, or
// if that was full, as much as would be acked on target.
func (f *flight) land(acked *landing, blockMs uint64) {
	ageMs, full := acked.weightedMs/acked.weight, acked.fill >= nearlyFullBlock
	switch {
	case f.tripMs == 0 || ageMs < f.tripMs:
		f.tripMs = ageMs
	case !full:
		// It rises in steps, since the first ack after an outage says nothing of distance.
		f.tripMs = min(ageMs, f.tripMs+1+(f.targetMs(blockMs)-f.tripMs)/4)
	}
	if f.limit > 0 {
		next := min(max(acked.load*f.targetMs(blockMs)/ageMs, acked.load/2), 2*acked.load)
		// Only what the peer has left behind in a full block is a queue in front of receipts.
		if !full || acked.load == f.load {
			next = max(next, acked.load)
		}
		if !full {
			next = next * route.FullBlock / max(1, acked.fill)
		}
		used := min(f.limit, f.load)
		f.limit = max(leastFlight, used-min(used, acked.load)+next)
	}
	f.load, f.sinceMs = f.load-acked.load, max(f.sinceMs, acked.lastCutMs)
	if f.load < leastFlight {
		f.sinceMs = 0
	}
}

// paced reports whether both ends of the route keep to R27.
func (r *peerRoutes) paced() bool { return r.told.reads.Has(route.ReadsLoad) }

// mayAwaitAck reports whether the peer may have stopped sealing, with no receipt on its way to carry the ack.
func (r *peerRoutes) mayAwaitAck() bool {
	return r.paced() && r.undecided > 0 && r.owedMessages*callLoad+r.owedBytes >= leastFlight
}

// stateLoad adds to a segment that is to be cut, if there is anything to say. The block's work has been done.
func (b *Block) stateLoad(r *peerRoutes) {
	if !r.paced() {
		return
	}
	busy := route.Busy{Fill: b.fill(), Room: b.offeredRoom(), Grant: b.grantFor(r)}
	if busy.Fill > 1 && r.owedMessages > 0 || busy.Room > 0 || busy.Grant.Calls > 0 {
		b.draftOf(r).add(&outgoing{message: route.Message{Kind: route.Load, Body: busy.Encode()}})
	}
}

// fill is how much of the block has been used, up to route.FullBlock.
func (b *Block) fill() uint64 {
	bytes := max(b.stats.TransactionBytes, b.produced)
	fill := max(route.FullBlock*b.stats.Steps/max(1, b.env.Steps), route.FullBlock*bytes/max(1, b.env.Bytes))
	return uint64(min(fill, route.FullBlock))
}

// vetLoad is as vetTerms.
func (b *Block) vetLoad(body []byte) error {
	busy, err := route.DecodeBusy(body)
	if err != nil || b.intake.loadStated {
		return codec.ErrMalformed
	}
	b.intake.loadStated, b.intake.landed.fill = true, max(b.intake.landed.fill, busy.Fill)
	b.intake.room, b.intake.grant = busy.Room, cmp.Or(busy.Grant, b.intake.grant)
	return nil
}
