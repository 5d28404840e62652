package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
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

// checkInTime refuses a settlement with any word that the ledger has not taken and would now pass over. draft is fresh.
// It goes by the admins' log, which is kept for good, as outcomes are not.
func (a *Admin) checkInTime(ctx context.Context, s, draft *Settlement, closed bool) error {
	if s.Heard != draft.Heard {
		return hint.Next(fmt.Errorf("%s has been heard from since the settlement was drafted", s.Gone),
			"draft another, and have that signed")
	}
	acts, err := a.acts(ctx)
	if err != nil {
		return err
	}
	slices.SortStableFunc(acts, func(a, b act) int { return cmp.Compare(a.Height, b.Height) })
	var made registry.Settlement
	for _, act := range acts {
		if part := act.change.Settle; act.Standing == registry.Made && part != nil && part.Peer == s.Gone {
			made.Calls, made.Committed = append(made.Calls, part.Calls...), append(made.Committed, part.Committed...)
		}
	}
	return hint.Next(cmp.Or(s.checkCalls(made.Calls, draft), s.checkDeals(made.Committed, draft, closed)),
		"nothing was changed, and a settlement cannot be undone: put the difference right in your own accounts, and "+
			"draft another for whatever is still open")
}

// checkCalls compares each call that has ended with the first of the runs that names it.
func (s *Settlement) checkCalls(made []registry.Agreed, draft *Settlement) error {
	listed := slices.SortedFunc(slices.Values(s.Calls), byPlace)
	compared := make([]bool, len(listed))
	for _, run := range made {
		for index := run.First; index < run.First+run.Count; index++ {
			place := SettledCall{From: run.From, To: run.To, Lane: run.Lane, Index: index}
			at, found := slices.BinarySearchFunc(listed, place, byPlace)
			if _, open := slices.BinarySearchFunc(draft.Calls, place, byPlace); !found || open || compared[at] {
				continue
			}
			compared[at] = true
			call := &listed[at]
			reason, _ := call.reason() // Parts has checked it.
			if reason != run.Reason || !bytes.Equal(call.Result, run.Result) {
				return fmt.Errorf("the file has %v as %s with the result %.40q, and it was settled as %s with %.40q",
					call, reason, call.Result, run.Reason, run.Result)
			}
		}
	}
	return nil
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
