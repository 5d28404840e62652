package broker

import (
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// A block notes for operators what its events do not tell of its calls' times. No result depends on that, and nothing
// proves it. See journal/tally.md.

func (b *Block) timed() *ledgerv1.Timing {
	if b.timing == nil {
		b.timing = new(ledgerv1.Timing)
	}
	return b.timing
}

// timeDelivery comes before a delivery's arrivals are taken.
func (b *Block) timeDelivery(r *peerRoutes, taken []arrival, delivery *route.Intake) {
	brings := func(kind route.Kind) bool {
		return slices.ContainsFunc(taken, func(a arrival) bool { return a.kind == kind })
	}
	if r.undecided == 0 && b.worked == 0 && brings(route.Call) {
		b.timed().Fresh = append(b.timed().Fresh, r.peer.Name)
	}
	if brings(route.Receipt) || brings(route.Ending) {
		b.timeAnswers(r, delivery)
	}
}

// timeAnswers gives the peer's time only if that holds for all of the block's outcomes from it: they came in segments
// of one of its blocks, and none had waited here.
func (b *Block) timeAnswers(r *peerRoutes, delivery *route.Intake) {
	timing, answeredMs := b.timed(), delivery.AttestedMs
	earlier, again := timing.AnsweredUnixMs[r.peer.Name]
	if len(delivery.Fresh) > 1 || again && earlier != answeredMs || !again && r.outbound.outcomes > 0 {
		answeredMs = 0
	}
	if timing.AnsweredUnixMs == nil {
		timing.AnsweredUnixMs = map[string]int64{}
	}
	timing.AnsweredUnixMs[r.peer.Name] = answeredMs
}

// timeSealing comes after the route is sealed. A route that has not changed may have been read only for a transaction
// that was turned down, which must leave no trace.
func (b *Block) timeSealing(r *peerRoutes) {
	if r.dirty && r.saved > r.sealedCalls {
		b.timed().Unsealed = append(b.timed().Unsealed, r.peer.Name)
	}
}

// timeLong comes before the outcome of a long call is counted.
func (b *Block) timeLong() {
	b.timed().LongOutcomes = append(b.timed().LongOutcomes, uint64(b.stats.Applied))
}
