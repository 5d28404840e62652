package broker

import "time"

// A destination holds each peer to the intake rate in its terms (R9). Every message taken costs time
// at that rate, and a delivery waits while the time paid for runs ahead of the block's.
//
// Time is paid from when the source says that it sealed. So a backlog that was sealed within the rate
// is taken at once, and a source that backdates its blocks gains one burst and nothing after it.
const (
	// rateSlack is how far a source may run ahead of the rate, for uneven blocks and clocks.
	rateSlack = 5 * time.Second
	// maxRateCredit bounds the burst.
	maxRateCredit = time.Hour
)

func (b *Block) overRate(r *peerRoutes) bool { return !b.rehearsal && r.paidUntilUs > b.nowMs*1000 }

func (b *Block) chargeRate(r *peerRoutes, taken []arrival, attestedMs int64) {
	var size uint64
	for i := range taken {
		size += uint64(len(taken[i].body))
	}
	terms := &r.peer.Accept
	costUs := int64(max(uint64(len(taken))*1e6/terms.IntakeMessages, size*1e6/terms.IntakeBytes))
	sealedMs := max(min(attestedMs, b.nowMs), b.nowMs-maxRateCredit.Milliseconds())
	r.paidUntilUs = max(0, r.paidUntilUs+costUs, sealedMs*1000-rateSlack.Microseconds())
}
