package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// Draft returns a settlement that lists the open calls to a peer, which must be suspended or gone.
func (a *Admin) Draft(ctx context.Context, peer string) (*Settlement, error) {
	// This takes a block, so the reads that follow show every call that was saved before the suspension.
	if _, err := a.Latest(ctx); err != nil {
		return nil, err
	}
	status, blockTime, err := a.routeWith(ctx, peer)
	if err != nil {
		return nil, err
	} else if !status.GetSuspended() && !status.GetGone() {
		return nil, hint.Next(fmt.Errorf("%s still saves calls to %s", a.Ledger.Name, peer),
			"run `ferry admin peer suspend %s %s` first", a.Ledger.Name, peer)
	}
	s := &Settlement{Network: a.network.Name, Ledger: a.Ledger.Name, Gone: peer, Calls: []SettledCall{}}
	copy(s.Heard[:], status.GetCursorLink())
	err = a.eachUnanswered(ctx, peer, func(ref *ledgerv1.CallRef, pair *ferryv1.PairStatus, call *ferryv1.CallStatus) {
		if ref.Index > pair.GetOutbound()-pair.GetWithheld() {
			return // It was never sent, and the ledger rolls it back by itself.
		}
		// A deal's legs are all shown as the deal, which may have ended though this one has no receipt.
		if ref.Index > pair.GetReceived() || call.GetStage() == ferryv1.Stage_STAGE_SAVED {
			_, from, _ := strings.Cut(ref.Pair.GetFrom(), "/")
			_, to, _ := strings.Cut(ref.Pair.GetTo(), "/")
			s.Calls = append(s.Calls, SettledCall{
				From: from, To: to, Lane: uint8(ref.Pair.GetLane()), Index: ref.Index, Key: call.GetKey(),
				Outcome: outcomeOpen, Deadline: deadlineToCome(call, blockTime),
			})
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(s.Calls, byPlace)
	s.Locked, err = a.lockedWith(ctx, peer)
	return s, err
}

// deadlineToCome rounds up to a second. It is zero if the call's has passed by both the ledger's clock and this
// machine's, or bars nothing since its deal commits.
func deadlineToCome(call *ferryv1.CallStatus, blockTime time.Time) time.Time {
	deadline := time.UnixMilli(call.GetDeadlineUnixMs())
	if call.GetDeal().GetCommitting() || blockTime.After(deadline) && time.Now().After(deadline) {
		return time.Time{}
	}
	return deadline.Truncate(time.Second).Add(time.Second).UTC()
}

// lockedWith returns a Settlement's Locked.
func (a *Admin) lockedWith(ctx context.Context, peer string) (deals []registry.Key, _ error) {
	legs, err := a.OpenLegs(ctx)
	if err != nil {
		return nil, err
	}
	isUnheard := func(leg *ferryv1.LegStatus) bool {
		return strings.HasPrefix(leg.GetPair().GetTo(), peer+"/") &&
			leg.GetState() != ferryv1.LegState_LEG_STATE_COMMITTED
	}
	for _, leg := range legs {
		if deal := leg.GetDeal(); deal.GetCommitting() && slices.ContainsFunc(deal.GetLegs(), isUnheard) {
			var id registry.Key
			if err := id.UnmarshalText([]byte(deal.GetId())); err != nil {
				return nil, err
			}
			deals = append(deals, id)
		}
	}
	return deals, nil
}

// routeWith also returns the time of the block that it describes.
func (a *Admin) routeWith(ctx context.Context, peer string) (*ferryv1.RouteStatus, time.Time, error) {
	response, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	for _, status := range response.GetRoutes() {
		if status.GetPeer() == peer {
			return status, time.UnixMilli(response.GetTimeUnixMs()), nil
		}
	}
	return nil, time.Time{}, errors.Join(err, fmt.Errorf("ledger %s has no peer %.80q", a.Ledger.Name, peer))
}

// Settle carries out a signed settlement, and returns the height of its last part. That is zero if all were made
// before. It changes nothing unless each part is signed, every open call has an outcome, and no earlier settlement
// says otherwise.
func (a *Admin) Settle(ctx context.Context, s *Settlement) (height uint64, _ error) {
	parts, err := s.Parts()
	if err != nil {
		return 0, err
	}
	now, err := a.Draft(ctx, s.Gone)
	if err != nil {
		return 0, err
	}
	current, errCurrent := a.Current(ctx)
	status, _, errRoute := a.routeWith(ctx, s.Gone)
	made, errMade := a.madeWith(ctx, s.Gone)
	if err := errors.Join(errCurrent, errRoute, errMade); err != nil {
		return 0, err
	}
	for _, part := range parts {
		if current.InForce().Rules < part.Rules() {
			return 0, hint.Next(fmt.Errorf("some results have documents, which only rules %d name in an outcome",
				part.Rules()), "run `ferry admin upgrade %s`, and apply the file again", a.Ledger.Name)
		}
		if err := current.CheckSettlement(a.network.Name, a.Ledger.Name, part); err != nil {
			return 0, hint.Next(err, "have the admin of %s sign this file as it is", s.Gone)
		}
	}
	if err := s.checkKeys(parts); err != nil {
		return 0, hint.Next(err, "the file has been altered: draft another, and have that signed")
	}
	if err := s.CheckConsents(current.Member(s.Gone)); err != nil {
		return 0, hint.Next(err, "have its admins run `ferry admin settlement approve`; if their keys are lost, and "+
			"you know the file to be theirs, first run `ferry member drop %s`", s.Gone)
	}
	if err := s.checkCovers(now); err != nil {
		return 0, err
	}
	closed := status.GetGone()
	if err := a.checkInTime(ctx, s, now, &made, closed); err != nil {
		return 0, err
	}
	told := setOf(made.Committed)
	for _, part := range parts {
		// Even deals that have ended are logged before the closing, or a repeat would take them for ones it had lacked.
		untold := !closed && slices.ContainsFunc(part.Committed, func(id registry.Key) bool { return !told[id] })
		if closes := !closed && !part.IsPreface(); closes || untold || now.needs(part) {
			if height, err = a.Admin(ctx, registry.Change{Settle: part}); err != nil {
				return 0, err
			}
			closed = closed || closes
		}
	}
	return height, nil
}

// checkCovers fails unless the settlement has each call of a fresh draft, under the same key.
func (s *Settlement) checkCovers(draft *Settlement) error {
	listed := slices.SortedFunc(slices.Values(s.Calls), byPlace)
	for _, open := range draft.Calls {
		if at, found := slices.BinarySearchFunc(listed, open, byPlace); !found {
			return hint.Next(fmt.Errorf("the settlement lacks %v", &open), "draft another, and have that signed")
		} else if err := listed[at].checkKey(open.Key); err != nil {
			return hint.Next(err, "the file has been altered: draft another, and have that signed")
		}
	}
	return nil
}

func (c *SettledCall) checkKey(onLedger string) error {
	if c.Key != onLedger {
		return fmt.Errorf("%v has the key %.70q in the file, and %.70q on the ledger", c, c.Key, onLedger)
	}
	return nil
}

// needs reports whether a part ends any of a fresh draft's calls or deals.
func (s *Settlement) needs(part *registry.Settlement) bool {
	isOpen := func(run registry.Agreed) bool {
		first := SettledCall{From: run.From, To: run.To, Lane: run.Lane, Index: run.First}
		at, _ := slices.BinarySearchFunc(s.Calls, first, byPlace)
		return at < len(s.Calls) && s.Calls[at].pair() == run.Pair() && s.Calls[at].Index < run.First+run.Count
	}
	locked := setOf(s.Locked)
	return slices.ContainsFunc(part.Calls, isOpen) ||
		slices.ContainsFunc(part.Committed, func(id registry.Key) bool { return locked[id] })
}
