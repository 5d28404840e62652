package broker

import (
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
)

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
	// rotationCost is charged for a rotation whose keys are checked. It is many times what the largest root takes.
	rotationCost = 500 * time.Millisecond
)

func (b *Block) overRate(r *peerRoutes) bool { return !b.rehearsal && r.paidUntilUs > b.nowMs*1000 }

// PaidUntilMs is the time before which no block takes a delivery from a peer.
func (v *View) PaidUntilMs(peer string) int64 {
	if r := v.routesWith(peer); r != nil {
		return (r.paidUntilUs + 999) / 1000
	}
	return 0
}

func (b *Block) chargeRate(r *peerRoutes, taken []arrival, attestedMs int64) {
	size := b.intake.rotationBytes
	for i := range taken {
		size += uint64(len(taken[i].body))
	}
	costUs := intakeCost(&r.peer.Accept, uint64(len(taken)), size).Microseconds()
	if b.intake.rotation != nil {
		costUs += rotationCost.Microseconds()
	}
	sealedMs := max(min(attestedMs, b.nowMs), b.nowMs-maxRateCredit.Milliseconds())
	r.paidUntilUs = max(0, r.paidUntilUs+costUs, sealedMs*1000-rateSlack.Microseconds())
}

func intakeCost(terms *registry.Terms, messages, bytes uint64) time.Duration {
	return time.Duration(max(messages*1e6/terms.IntakeMessages, bytes*1e6/terms.IntakeBytes)) * time.Microsecond
}

// A source seals whole messages, so its last one may cost far more than the block's interval. The rest is a debt that
// later blocks repay. Otherwise the excess would wait at the destination, where pairs take no turns.

func (b *Block) keepsDebts() bool { return b.env.Interval > 0 }

func (b *Block) debtOf(r *peerRoutes) time.Duration {
	if !b.keepsDebts() {
		return 0
	}
	stored := b.store.Get(b.keys.plain(tagDebt, r.id))
	if stored == nil {
		return 0
	}
	in := codec.NewReader(stored)
	debt := time.Duration(in.Int())
	mustDecode("debt", in.Done())
	return debt
}

// carryDebt takes a route's debt before this block, and reports whether its draft leaves one.
func (b *Block) carryDebt(r *peerRoutes, before time.Duration) bool {
	if !b.keepsDebts() {
		return false
	}
	d := b.draftOf(r)
	debt := before + intakeCost(&r.peer.Send, d.messages, d.size) - b.env.Interval
	if debt > 0 {
		b.set(b.keys.plain(tagDebt, r.id), codec.AppendUints(b.value[:0], uint64(debt)))
	} else if before > 0 {
		b.store.Delete(b.keys.plain(tagDebt, r.id))
	}
	return debt > 0
}
