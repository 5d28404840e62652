package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// Gone lists the peers whose routes a settlement has closed.
func (a *Admin) Gone(ctx context.Context) (peers []string, _ error) {
	response, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	for _, status := range response.GetRoutes() {
		if status.GetGone() {
			peers = append(peers, status.GetPeer())
		}
	}
	return peers, err
}

// madeWith joins the parts that the ledger has taken of any settlement with a peer.
func (a *Admin) madeWith(ctx context.Context, gone string) (made registry.Settlement, _ error) {
	acts, err := a.acts(ctx)
	if err != nil {
		return made, err
	}
	slices.SortStableFunc(acts, func(a, b act) int { return cmp.Compare(a.Height, b.Height) })
	for _, act := range acts {
		if part := act.change.Settle; act.Standing == registry.Made && part != nil && part.Peer == gone {
			made.Calls, made.Committed = append(made.Calls, part.Calls...), append(made.Committed, part.Committed...)
		}
	}
	return made, nil
}

// checkInTime refuses a settlement with any word that the ledger has not taken and would now pass over. draft is fresh.
func (a *Admin) checkInTime(ctx context.Context, s, draft *Settlement, made *registry.Settlement, closed bool) error {
	if s.Heard != draft.Heard {
		return hint.Next(fmt.Errorf("%s has been heard from since the settlement was drafted", s.Gone),
			"draft another, and have that signed")
	}
	differs, ended := s.checkDeals(made.Committed, draft, closed), s.notOpen(made.Calls, draft)
	differs = cmp.Or(differs, s.checkOpen(made.Calls, draft))
	refs, calls := make([]*ledgerv1.CallRef, len(ended)), map[*ledgerv1.CallRef]*endedCall{}
	for i, call := range ended {
		pair := &ferryv1.Pair{From: s.Ledger + "/" + call.From, To: s.Gone + "/" + call.To, Lane: uint32(call.Lane)}
		refs[i] = &ledgerv1.CallRef{Pair: pair, Index: call.Index}
		calls[refs[i]] = &ended[i]
	}
	if err := a.lookUpEach(ctx, refs, func(ref *ledgerv1.CallRef, status *ferryv1.CallStatus) {
		differs = cmp.Or(differs, calls[ref].compare(status))
	}); err != nil {
		return hint.Next(fmt.Errorf("read how the file's calls have ended: %w", err),
			"nothing was changed: try again, or draft another for whatever is still open")
	}
	return hint.Next(differs,
		"nothing was changed, and an outcome cannot be undone: put the difference right in your own accounts, and "+
			"draft another for whatever is still open")
}

// checkOpen is for the legs that a fresh draft lists though an earlier settlement has named them, since their deals
// wait for other legs. The ledger keeps the first word.
func (s *Settlement) checkOpen(made []registry.Agreed, draft *Settlement) error {
	for _, call := range s.notOpen(made, new(Settlement)) {
		_, open := slices.BinarySearchFunc(draft.Calls, call.SettledCall, byPlace)
		reason, _ := call.reason() // Parts has checked it.
		if open && call.earlier != nil && (reason == contract.Executed) != (call.earlier.Reason == contract.Executed) {
			return fmt.Errorf("the file has %v as %s, and an earlier settlement has it as %s", &call.SettledCall,
				call.Outcome, call.earlier.Reason)
		}
	}
	return nil
}

// An endedCall is in a settlement, and not open. So the ledger would pass over it.
type endedCall struct {
	SettledCall
	gone string
	// earlier is the first run of an earlier settlement that names it. The ledger may have passed over that too.
	earlier *registry.Agreed
}

// notOpen returns the calls that a fresh draft lacks.
func (s *Settlement) notOpen(made []registry.Agreed, draft *Settlement) (ended []endedCall) {
	for _, call := range slices.SortedFunc(slices.Values(s.Calls), byPlace) {
		if _, open := slices.BinarySearchFunc(draft.Calls, call, byPlace); !open {
			ended = append(ended, endedCall{SettledCall: call, gone: s.Gone})
		}
	}
	order := func(call endedCall, place SettledCall) int { return byPlace(call.SettledCall, place) }
	for _, run := range made {
		for index := run.First; index < run.First+run.Count; index++ {
			place := SettledCall{From: run.From, To: run.To, Lane: run.Lane, Index: index}
			if at, found := slices.BinarySearchFunc(ended, place, order); found {
				ended[at].earlier = cmp.Or(ended[at].earlier, &run)
			}
		}
	}
	return ended
}

// compare fails unless the ledger's record of the call bears the file out.
func (c *endedCall) compare(status *ferryv1.CallStatus) error {
	deal, decided := status.GetDeal(), status.GetVerdict() != ferryv1.Verdict_VERDICT_UNSPECIFIED
	if deal == nil && !decided {
		return fmt.Errorf("the file has %v, which was never sent", c)
	} else if err := c.checkKey(status.GetKey()); err != nil {
		return err
	}
	reason, _ := c.reason() // Parts has checked it.
	actual, result := contract.Reason(status.GetReason()), status.GetResult()
	switch {
	case c.earlier != nil && (status.GetAgreed() || deal != nil && status.GetStage() != ferryv1.Stage_STAGE_SETTLED):
		// A deal's other legs may end it otherwise than a settlement has said.
		actual, result = c.earlier.Reason, c.earlier.Result
	case deal != nil:
		if executed, known := c.legEnding(status); known && executed != (reason == contract.Executed) {
			return fmt.Errorf("the file has %v as %s, and that leg of deal %s has ended otherwise", c, reason,
				deal.GetId())
		}
		return nil
	}
	if reason != actual || !bytes.Equal(c.Result, result) {
		return fmt.Errorf("the file has %v as %s with the result %.40q, and it has ended as %s with %.40q",
			c, reason, c.Result, actual, result)
	}
	return nil
}

// legEnding goes by the deal's verdict, and until it has one by what the leg has said.
func (c *endedCall) legEnding(status *ferryv1.CallStatus) (executed, known bool) {
	if verdict := status.GetVerdict(); verdict != ferryv1.Verdict_VERDICT_UNSPECIFIED {
		return verdict == ferryv1.Verdict_VERDICT_EXECUTED, true
	}
	for _, leg := range status.GetDeal().GetLegs() {
		if leg.GetPair().GetTo() == c.gone+"/"+c.To {
			executed = leg.GetState() == ferryv1.LegState_LEG_STATE_COMMITTED
			return executed, executed || leg.GetState() == ferryv1.LegState_LEG_STATE_ROLLED_BACK
		}
	}
	return false, false
}

func (s *Settlement) checkDeals(made []registry.Key, draft *Settlement, closed bool) error {
	told, locked, committed := setOf(made), setOf(draft.Locked), setOf(s.Committed)
	for _, id := range s.Committed {
		if closed && !told[id] && !locked[id] {
			return fmt.Errorf("the file has deal %x as committed, and it has ended by a settlement that lacked that, "+
				"so it may have rolled back here", id[:])
		}
	}
	for _, id := range s.Locked {
		if told[id] && !committed[id] {
			return fmt.Errorf("the file does not have deal %x as committed, and an earlier settlement did", id[:])
		}
	}
	return nil
}
