package inspect

import (
	"context"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// searchedBlocks bounds the destination's blocks that are read back from a call's verdict.
	searchedBlocks = 512
	// clockSlack is how far behind the source's clock the destination's may be for its blocks to be found.
	clockSlack = 2 * time.Second
)

// setTime gives a step that is done its time, unless that is not known.
func (t *Trace) setTime(name string, at time.Time) {
	for i := range t.Steps {
		if step := &t.Steps[i]; step.Name == name && step.State == Done && !at.IsZero() {
			step.Time = at
		}
	}
}

// addTimes dates the steps by the blocks of the ledgers that can be read. A block that cannot leaves its step undated.
func (in *Inspector) addTimes(ctx context.Context, t *Trace) {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout/2)
	defer cancel()
	source, destination := t.Call.Pair.Source(), t.Call.Pair.Destination()
	t.setTime("saved", t.Call.Saved)
	t.setTime("settled", t.Call.Settled)
	if t.Call.Deal != nil {
		return
	}
	// Only a program that notes a block's timing notes any for its outcomes.
	answeredMs, timed := in.timingOf(ctx, source, t.Call.SettledHeight).GetAnsweredUnixMs()[destination]
	if answeredMs != 0 {
		t.setTime("decided", timeOf(answeredMs))
		t.setTime("receipt", t.Call.Settled)
	}
	if saved := in.timingOf(ctx, source, t.Call.SavedHeight); saved != nil && (timed || t.Call.SettledHeight == 0) &&
		!slices.Contains(saved.Unsealed, destination) {
		t.setTime("sealed", t.Call.Saved)
	}
	if in.admins[destination] != nil {
		in.timeAtDestination(ctx, t)
	}
}

// timingOf is nil if the block cannot be read.
func (in *Inspector) timingOf(ctx context.Context, ledger string, height uint64) (timing *ledgerv1.Timing) {
	_ = in.blocks(ctx, ledger, height, height, func(block *ledgerv1.Block) error {
		if timing = block.Timing; timing == nil {
			timing = new(ledgerv1.Timing)
		}
		return nil
	})
	return timing
}

func (in *Inspector) blocks(
	ctx context.Context, ledger string, from, to uint64, see func(*ledgerv1.Block) error,
) error {
	if from == 0 {
		return nil
	}
	request := &ledgerv1.FollowRequest{From: from, To: to, Sections: []ledgerv1.Section{
		ledgerv1.Section_SECTION_VERDICTS, ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_NOTICES,
	}}
	return in.admins[ledger].Follow(ctx, request, func(r *ledgerv1.FollowResponse) error { return see(r.GetBlock()) })
}

// timeAtDestination finds the blocks with the call's verdicts, and before those the first that offered it to a worker.
func (in *Inspector) timeAtDestination(ctx context.Context, t *Trace) {
	var far farCall
	if t.Call.Pending && t.Steps[3].State != Done {
		far.stage = farPending
	}
	in.findVerdicts(ctx, &far, t.Call.Pair, t.Call.Index, t.Call.Saved, t.Call.Settled)
	if far.last != nil {
		t.setTime("decided", far.last.time)
	}
	destination := t.Call.Pair.Destination()
	var last uint64
	if far.first != nil {
		if last = far.first.height; far.first.fresh {
			t.setTime("delivered", far.first.time)
		}
	} else if info, err := in.admins[destination].Info(ctx, &ledgerv1.InfoRequest{}); err == nil {
		last = info.Height
	}
	if len(t.Call.Attachments) > 0 {
		return // It is offered only once its documents have followed it.
	}
	t.setTime("delivered", in.firstOffer(ctx, destination, placeAtDestination(t.Call.Pair, t.Call.Index), last,
		t.Call.Saved.Add(-clockSlack).UnixMilli()))
}

// firstOffer reads back from a block to the time of a call's saving. It returns zero unless it gets there.
func (in *Inspector) firstOffer(
	ctx context.Context, ledger string, call event.Place, last uint64, sinceMs int64,
) time.Time {
	var firstMs int64
	for to, count := last, uint64(8); to > 0 && last-to < searchedBlocks; count *= 2 {
		from, reached := to-min(to, count)+1, to <= count
		if in.blocks(ctx, ledger, from, to, func(block *ledgerv1.Block) error {
			reached = reached || block.TimeUnixMs < sinceMs
			for offer, err := range event.Offers(block.Offers) {
				offered := err == nil && offer.Peer == call.Peer && offer.Pair == call.Pair &&
					!offer.IsSign() && offer.Last >= call.Index
				if offered && (firstMs == 0 || block.TimeUnixMs < firstMs) {
					firstMs = block.TimeUnixMs
				}
			}
			return nil
		}) != nil {
			break
		}
		if to = from - 1; reached {
			return timeOf(firstMs)
		}
	}
	return time.Time{}
}
