package inspect

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A pair's counters pass over a long call or a leg while it is pending. Here its destination is asked about it.

type farStage int

const (
	// farUnknown is for a destination that is another member's, or did not answer in time.
	farUnknown farStage = iota
	farUndecided
	farPending
	farEnded
)

// farCall is a call as its destination has it.
type farCall struct {
	stage farStage
	// end is its pair's, while it is undecided.
	end *PairEnd
	// listed is set while it is pending.
	listed *ferryv1.PendingCall
	// first and last are its verdicts, as far as they were found. They are the same unless it was deferred.
	first, last *datedVerdict
}

type datedVerdict struct {
	reason     contract.Reason
	wasPending bool
	height     uint64
	time       time.Time
	// fresh says that the call had arrived in the same block.
	fresh bool
}

// farStageOf finds out how far a call has come at its destination.
func (in *Inspector) farStageOf(ctx context.Context, pair Pair, index uint64) farCall {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout/2)
	defer cancel()
	destination, callee, _ := strings.Cut(pair.To, "/")
	end, _ := in.pairEnd(ctx, pair, &Ledger{Name: destination, Own: in.admins[destination] != nil})
	if end == nil {
		return farCall{}
	} else if index > end.Inbound {
		return farCall{stage: farUndecided, end: end}
	}
	for request := (&ledgerv1.PendingRequest{Service: callee}); ; {
		page, err := in.admins[destination].Pending(ctx, request)
		if err != nil {
			return farCall{}
		}
		for _, call := range page.Calls {
			if call.Index == index && pairOf(call.Pair) == pair {
				return farCall{stage: farPending, listed: call}
			}
		}
		if request.From = page.Next; page.Next == 0 {
			return farCall{stage: farEnded}
		}
	}
}

func placeAtDestination(pair Pair, index uint64) event.Place {
	source, caller, _ := strings.Cut(pair.From, "/")
	_, callee, _ := strings.Cut(pair.To, "/")
	return event.Place{Peer: source, Pair: route.Pair{From: caller, To: callee, Lane: pair.Lane}, Index: index}
}

// findVerdicts searches the destination's blocks from a call's saving on. A busy service has too many of those to read
// for long, so the search for a second verdict begins near the time at which the source heard of it, if it has.
func (in *Inspector) findVerdicts(ctx context.Context, far *farCall, pair Pair, index uint64, saved, heard time.Time) {
	destination, place := pair.Destination(), placeAtDestination(pair, index)
	far.first = in.findVerdict(ctx, destination, place, false, saved.Add(-clockSlack))
	switch {
	case far.first != nil && far.first.reason != contract.Pending:
		far.last = far.first
	case far.first != nil && far.stage != farPending:
		if near := heard.Add(-usualTargetMS * time.Millisecond); near.After(far.first.time) {
			soon, cancel := context.WithTimeout(ctx, ReadTimeout/4)
			defer cancel()
			far.last = in.findVerdict(soon, destination, place, true, near)
		}
		if far.last == nil {
			far.last = in.findVerdict(ctx, destination, place, true, far.first.time)
		}
	}
}

var errSeen = errors.New("the search is over")

// findVerdict returns nil unless it finds a call's first verdict, or its second, in a block since some time.
func (in *Inspector) findVerdict(
	ctx context.Context, ledger string, call event.Place, second bool, since time.Time,
) (found *datedVerdict) {
	see := func(block *ledgerv1.Block) error {
		for verdict, err := range event.Verdicts(block.Verdicts) {
			if err == nil && verdict.Place == call && verdict.WasPending == second {
				found = &datedVerdict{
					verdict.Reason, second, block.Height, timeOf(block.TimeUnixMs),
					slices.Contains(block.Timing.GetFresh(), call.Peer),
				}
				return errSeen
			}
		}
		return nil
	}
	request := &ledgerv1.FindRequest{
		From: 1, To: 1 << 62, Incoming: true, Services: []string{call.Pair.To}, Peer: call.Peer,
		SinceUnixMs: since.UnixMilli(),
	}
	for {
		page, err := in.admins[ledger].Find(ctx, request)
		if err != nil {
			return nil
		}
		for _, height := range page.Heights {
			if in.blocks(ctx, ledger, height, height, see) != nil {
				return found
			}
		}
		if page.Through >= page.Height || page.Through < request.From {
			return nil
		}
		request.From = page.Through + 1
	}
}
