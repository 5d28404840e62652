package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// checkFitsRules5 refuses a settlement that those rules would not carry out as it was signed.
func (a *Admin) checkFitsRules5(ctx context.Context, s *Settlement, parts []*registry.Settlement) error {
	if slices.ContainsFunc(parts, (*registry.Settlement).IsPreface) {
		return hint.Next(fmt.Errorf("a settlement of %d committed deals needs rules %d", len(s.Committed),
			registry.MendedRules), "run `ferry admin upgrade %s` first", a.Ledger.Name)
	}
	deal, err := a.dealWithNoLegLeft(ctx, s.Gone)
	if deal == nil || err != nil {
		return err
	}
	return hint.Next(fmt.Errorf("this settlement needs rules %d: every leg of deal %s is gone or suspended, so the "+
		"order of their settlements could decide it", registry.MendedRules, deal.GetId()),
		"run `ferry admin upgrade %s`, and then apply the file of each leg, even one that you have applied before",
		a.Ledger.Name)
}

// dealWithNoLegLeft returns a committing deal with a peer that only settlements may come to end, or nil. A suspended
// ledger counts as gone, since its settlement may be under way.
func (a *Admin) dealWithNoLegLeft(ctx context.Context, peer string) (found *ferryv1.Deal, _ error) {
	response, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	if err != nil {
		return nil, err
	}
	remains := map[string]bool{}
	for _, status := range response.GetRoutes() {
		remains[status.GetPeer()] = !status.GetGone() && !status.GetSuspended()
	}
	isLeft := func(leg *ferryv1.LegStatus) bool {
		ledger, _, _ := strings.Cut(leg.GetPair().GetTo(), "/")
		return remains[ledger]
	}
	err = a.eachUnanswered(ctx, peer, func(_ *ledgerv1.CallRef, _ *ferryv1.PairStatus, call *ferryv1.CallStatus) {
		if deal := call.GetDeal(); deal.GetCommitting() && !slices.ContainsFunc(deal.GetLegs(), isLeft) {
			found = deal
		}
	})
	return found, err
}
