package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// lookupsAtOnce keeps an answer small.
const lookupsAtOnce = 1000

// Approve enters a member's record, and so approves its key (R20). A later one under that key is left as it is.
func (a *Admin) Approve(ctx context.Context, record *member.Record) (uint64, error) {
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		if held := r.Member(record.Name); held != nil && errors.Is(record.Follows(held), member.ErrOld) {
			return registry.Change{}, nil
		}
		return registry.Change{SetMember: record}, nil
	})
}

// Unsettled counts this ledger's calls to each peer that have no outcome yet, leaving out peers with none.
func (a *Admin) Unsettled(ctx context.Context) (map[string]uint64, error) {
	response, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	open := map[string]uint64{}
	for _, route := range response.GetRoutes() {
		if calls := route.GetOutbound().GetCalls(); calls > 0 {
			open[route.GetPeer()] = calls
		}
	}
	return open, err
}

// OpenCalls lists this ledger's calls to a peer for which no verdict has come.
func (a *Admin) OpenCalls(ctx context.Context, peer string) (calls []*ferryv1.CallStatus, err error) {
	link, err := directory.Dial(a.node(), a.config.Key)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	var wanted []*ledgerv1.CallRef
	for request := (&memberv1.OpenPairsRequest{Peer: peer}); ; {
		response, err := link.OpenPairs(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("ledger %s: %w", a.Ledger.Name, err)
		}
		for _, pair := range response.GetPairs() {
			for index := pair.GetReceived() + 1; index <= pair.GetOutbound(); index++ {
				wanted = append(wanted, &ledgerv1.CallRef{Pair: pair.GetPair(), Index: index})
			}
		}
		if request.After = response.GetNext(); request.After == 0 {
			break
		}
	}
	for chunk := range slices.Chunk(wanted, lookupsAtOnce) {
		response, err := a.Lookup(ctx, &ledgerv1.LookupRequest{Calls: chunk})
		if err != nil {
			return nil, err
		}
		calls = append(calls, response.GetCalls()...)
	}
	return slices.DeleteFunc(calls, func(call *ferryv1.CallStatus) bool {
		return call.GetStage() != ferryv1.Stage_STAGE_SAVED
	}), nil
}
