package offer

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// leastGrace is well over the margin of a quick worker, which then never waits for a pass.
const leastGrace = 2 * leastMargin

// order keeps a crew from offering a call after a later one of its pair, though a pass may be lost with its gateway
// (W4). A lot's new holder passes every call that was within the grace of its deadline when the lot moved. So a pass
// within the grace binds the next holder. Behind any other, nothing is offered until the ledger has it. That goes
// too for a call that an earlier holder may still have in hand. The next run is then a restart, so its worker has the
// verdict first.
//
// A stream that has not asked for this has a nil order. See journal/bugs/webhook-offers-cross-between-copies.md.
type order struct {
	graceMs int64
	// askedMs is the block time at which the present read began. Any lot that it shows as held moves only later.
	askedMs int64
	lots    []uint64
	// movedMs has, for each lot, a block time that is no earlier than its last move.
	movedMs [txn.Lots]int64
}

func newOrder(req *ferryv1.OffersRequest, limits submit.Limits) *order {
	if !req.InOrder {
		return nil
	}
	return &order{graceMs: max(leastGrace, (1+spareMarginBlocks)*limits.Interval).Milliseconds()}
}

func (r *order) ask(nowMs int64) {
	if r != nil {
		r.askedMs = nowMs
	}
}

// follow takes the lots as a read found them, and a time that is no earlier than its block's.
func (r *order) follow(lots []uint64, nowMs int64) {
	if r == nil || len(lots) != txn.Lots || slices.Equal(lots, r.lots) {
		return
	}
	for lot, shift := range lots {
		if r.lots == nil || r.lots[lot] != shift {
			r.movedMs[lot] = nowMs
		}
	}
	r.lots = lots
}

// bars reports whether an earlier holder may have passed a call, and offered a later one.
func (r *order) bars(o *offered, index uint64, deadlineMs int64) bool {
	return r != nil && index < o.received && deadlineMs < r.movedMs[o.lot]+r.graceMs
}

// adopt notes which of a pair's calls an earlier holder may have been offered.
func (r *order) adopt(o *offered) {
	if r != nil && o.adoptedIn != r.lots[o.lot] {
		o.adoptedIn, o.adopted = r.lots[o.lot], o.received
	}
}

// binds reports whether later calls may be offered before a call's pass is final.
func (r *order) binds(o *offered, index uint64, deadlineMs int64) bool {
	return r == nil || index > o.adopted && deadlineMs < r.askedMs+r.graceMs
}
