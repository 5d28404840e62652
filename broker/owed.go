package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// Owed is what a ledger awaits from a peer.
type Owed struct {
	// Calls counts those whose receipts have not arrived, and one more while an ending is not acked.
	Calls uint64
	// Receipts counts all that have arrived since genesis, and the acked segments up to the last ending.
	Receipts uint64
	// Ack says that the peer has not acked the last segment.
	Ack bool
	// Acked is the last segment that the peer has acked.
	Acked uint64
	// Pressing is zero while Calls is not. Otherwise it is the last unacked segment for which a caller waits, though
	// no receipt is due: one with a cancel, or a greeting that has had no answer.
	Pressing uint64
}

// Owed returns the zero value for a peer that is unknown or frozen, since nothing can come from it.
func (v *View) Owed(peer string) Owed {
	r := v.routesWith(peer)
	if r == nil || r.frozen != "" {
		return Owed{}
	}
	owed := Owed{
		Calls: r.unanswered(), Receipts: r.settled + r.outbound.outcomes,
		Ack: r.acked != r.head, Acked: r.acked.Segment,
	}
	// Its caller cannot know that an ending is on its way, so only this ledger can tell that one is overdue.
	endedIn := v.longTally(r.id).endedIn
	if owed.Receipts += min(endedIn, r.acked.Segment); endedIn > r.acked.Segment {
		owed.Calls++
	}
	if owed.Calls == 0 && owed.Ack {
		owed.Pressing = v.lastPressing(r)
	}
	return owed
}

// lastPressing reads only so many segments and bytes, and takes one that it has not read for pressing.
const pressingSegments, pressingBytes = 64, 1 << 20

func (v *View) lastPressing(r *peerRoutes) uint64 {
	if r.told.greeted && r.told.reads == 0 {
		return r.head.Segment
	}
	// With every receipt in, only a pending call can still be cancelled.
	if v.longTally(r.id).pending == 0 {
		return 0
	}
	for number, read := r.head.Segment, 0; number > r.acked.Segment; number-- {
		if r.head.Segment-number >= pressingSegments || read >= pressingBytes {
			return number
		}
		stored := v.reader.Get(v.keys.numbered(tagBody, r.id, number))
		for body := codec.NewReader(route.Unsalted(stored)); body.Len() > 0 && body.Err() == nil; {
			if route.ReadMessage(&body).Kind == route.Cancel {
				return number
			}
		}
		read += len(stored)
	}
	return 0
}
