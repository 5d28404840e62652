package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	status, err := a.routeWith(ctx, peer)
	if err != nil {
		return nil, err
	} else if !status.GetSuspended() && !status.GetGone() {
		return nil, hint.Next(fmt.Errorf("%s still saves calls to %s", a.Ledger.Name, peer),
			"run `ferry admin peer suspend %s %s` first", a.Ledger.Name, peer)
	}
	s := &Settlement{Network: a.network.Name, Ledger: a.Ledger.Name, Gone: peer, Calls: []SettledCall{}}
	copy(s.Heard[:], status.GetCursorLink())
	err = a.eachUnanswered(ctx, peer, func(ref *ledgerv1.CallRef, answered bool, call *ferryv1.CallStatus) {
		// A deal's legs are all shown as the deal, which may have ended though this one has no receipt.
		if !answered || call.GetStage() == ferryv1.Stage_STAGE_SAVED {
			_, from, _ := strings.Cut(ref.Pair.GetFrom(), "/")
			_, to, _ := strings.Cut(ref.Pair.GetTo(), "/")
			s.Calls = append(s.Calls, SettledCall{
				From: from, To: to, Lane: uint8(ref.Pair.GetLane()), Index: ref.Index, Key: call.GetKey(),
				Outcome: outcomeOpen,
			})
		}
	})
	slices.SortFunc(s.Calls, byPlace)
	return s, err
}

func (a *Admin) routeWith(ctx context.Context, peer string) (*ferryv1.RouteStatus, error) {
	response, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	for _, status := range response.GetRoutes() {
		if status.GetPeer() == peer {
			return status, nil
		}
	}
	return nil, errors.Join(err, fmt.Errorf("ledger %s has no peer %.80q", a.Ledger.Name, peer))
}

// Settle carries out a signed settlement, and returns the height of its last part. That is zero if all were made
// before. It changes nothing unless each part is signed, and every open call has an outcome.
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
	status, errRoute := a.routeWith(ctx, s.Gone)
	if err := errors.Join(errCurrent, errRoute); err != nil {
		return 0, err
	}
	for _, part := range parts {
		if err := current.CheckSettlement(a.network.Name, a.Ledger.Name, part); err != nil {
			return 0, hint.Next(err, "have the admin of %s sign this file as it is", s.Gone)
		}
	}
	listed := slices.SortedFunc(slices.Values(s.Calls), byPlace)
	for _, open := range now.Calls {
		if _, found := slices.BinarySearchFunc(listed, open, byPlace); !found {
			return 0, hint.Next(fmt.Errorf("the settlement lacks %v", &open), "draft another, and have that signed")
		}
	}
	isOpen := func(calls registry.Agreed) bool {
		last := SettledCall{From: calls.From, To: calls.To, Lane: calls.Lane, Index: calls.First + calls.Count - 1}
		_, found := slices.BinarySearchFunc(now.Calls, last, byPlace)
		return found
	}
	for i, part := range parts {
		if i == 0 && !status.GetGone() || slices.ContainsFunc(part.Calls, isOpen) {
			if height, err = a.Admin(ctx, registry.Change{Settle: part}); err != nil {
				return 0, err
			}
		}
	}
	return height, nil
}
