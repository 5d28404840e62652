package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// lookupsAtOnce keeps an answer small.
const lookupsAtOnce = 1000

// Approve enters a member's record, and so approves its key (R20). A later one under that key is left as it is, and
// one under another key is refused.
func (a *Admin) Approve(ctx context.Context, record *member.Record) (uint64, error) {
	return a.approve(ctx, record, false)
}

// ApproveNewKey is Approve for a record whose key takes the place of the one that was approved.
func (a *Admin) ApproveNewKey(ctx context.Context, record *member.Record) (uint64, error) {
	return a.approve(ctx, record, true)
}

func (a *Admin) approve(ctx context.Context, record *member.Record, newKey bool) (uint64, error) {
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		switch held := r.Member(record.Name); {
		case held == nil:
		case held.Key != record.Key && !newKey:
			return registry.Change{}, hint.Next(
				fmt.Errorf("%s has approved another record key for %s", a.Ledger.Name, record.Name),
				"only if that very member has told you of a new key, run `ferry member approve --replace-key`")
		case errors.Is(record.Follows(held), member.ErrOld):
			return registry.Change{}, nil
		case !newKey:
			return registry.Change{SetMember: record}, CheckApproved(record, held)
		}
		return registry.Change{SetMember: record}, nil
	})
}

// CheckApproved refuses a later record that lacks the consents which the one in force asks for.
func CheckApproved(record, held *member.Record) error {
	if !errors.Is(record.Succeeds(held), member.ErrUnapproved) {
		return nil
	}
	return hint.Next(fmt.Errorf("record %d of %s: %w", record.Number, record.Name, member.ErrUnapproved),
		"only if that very member has told you that its admins have changed, run `ferry member approve --replace-key`")
}

// Unsettled counts this ledger's calls to each peer that have no outcome yet, leaving out peers with none. A deal
// may have its outcome before every leg has ended, so those and their last words count too.
func (a *Admin) Unsettled(ctx context.Context) (map[string]uint64, error) {
	response, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	open := map[string]uint64{}
	for _, route := range response.GetRoutes() {
		unsettled := route.GetSaved() - route.GetSettled() // The route's window leaves out those on its waitlist.
		calls := max(unsettled+route.GetPending(), route.GetLongCalls()) + route.GetDeferred()
		if calls > 0 || route.GetOwesEnding() {
			open[route.GetPeer()] = calls
		}
	}
	return open, err
}

// OpenCalls lists this ledger's calls to a peer for which no verdict has come. A deal has the pair and index of its
// leg at that peer.
func (a *Admin) OpenCalls(ctx context.Context, peer string) (calls []*ferryv1.CallStatus, err error) {
	err = a.eachUnanswered(ctx, peer, func(ref *ledgerv1.CallRef, _ *ferryv1.PairStatus, call *ferryv1.CallStatus) {
		if call.GetStage() == ferryv1.Stage_STAGE_SAVED {
			call.Pair, call.Index = ref.Pair, ref.Index
			calls = append(calls, call)
		}
	})
	return calls, err
}

// eachUnanswered looks up the calls to a peer that have no receipt, and those with one that may be pending.
func (a *Admin) eachUnanswered(
	ctx context.Context, peer string, use func(*ledgerv1.CallRef, *ferryv1.PairStatus, *ferryv1.CallStatus),
) error {
	pairs, err := a.openPairs(ctx, peer)
	if err != nil {
		return err
	}
	var wanted []*ledgerv1.CallRef
	statuses := map[*ferryv1.Pair]*ferryv1.PairStatus{}
	for chunk := range slices.Chunk(pairs, lookupsAtOnce) {
		response, err := a.Pairs(ctx, &ledgerv1.PairsRequest{Pairs: chunk})
		if err != nil {
			return err
		}
		for _, pair := range response.GetPairs() {
			first := pair.GetReceived() + 1
			for index := min(first, cmp.Or(pair.GetFirstPending(), first)); index <= pair.GetOutbound(); index++ {
				wanted = append(wanted, &ledgerv1.CallRef{Pair: pair.GetPair(), Index: index})
			}
			statuses[pair.GetPair()] = pair
		}
	}
	return a.lookUpEach(ctx, wanted, func(ref *ledgerv1.CallRef, call *ferryv1.CallStatus) {
		use(ref, statuses[ref.Pair], call)
	})
}

func (a *Admin) lookUpEach(
	ctx context.Context, wanted []*ledgerv1.CallRef, use func(*ledgerv1.CallRef, *ferryv1.CallStatus),
) error {
	for atOnce := lookupsAtOnce; len(wanted) > 0; {
		chunk := wanted[:min(atOnce, len(wanted))]
		response, err := a.Lookup(ctx, &ledgerv1.LookupRequest{Calls: chunk})
		if connect.CodeOf(err) == connect.CodeResourceExhausted && len(chunk) > 1 {
			atOnce = len(chunk) / 2 // Their results do not fit in one answer.
			continue
		} else if err != nil {
			return err
		}
		wanted = wanted[len(chunk):]
		for i, call := range response.GetCalls()[:min(len(chunk), len(response.GetCalls()))] {
			use(chunk[i], call)
		}
	}
	return nil
}

// openPairs lists the pairs that a sound node says have such calls. Faulty nodes can neither add one nor hide one.
// Where only two adapters answer, one can add a pair, in which the reads that follow find no call.
func (a *Admin) openPairs(ctx context.Context, peer string) (pairs []*ferryv1.Pair, _ error) {
	lists, err := directory.AskEach(ctx, a.Ledger.Nodes, a.config.Key,
		func(ctx context.Context, link *directory.Link) (*memberv1.OpenPairsResponse, error) {
			all := new(memberv1.OpenPairsResponse)
			for {
				page, err := link.OpenPairs(ctx, &memberv1.OpenPairsRequest{Peer: peer, After: all.Next})
				all.Pairs, all.Next = append(all.Pairs, page.GetPairs()...), page.GetNext()
				if all.Next == 0 {
					return all, err
				}
			}
		})
	byName := map[string]*memberv1.OpenPairsResponse{}
	for node, list := range lists {
		if list != nil {
			byName[a.Ledger.Nodes[node].Name] = list
		}
	}
	names := slices.Sorted(maps.Keys(byName))
	set, errSeats := a.Client.Seats(ctx, names...)
	if errSeats != nil {
		return nil, errSeats
	}
	lists = nil
	for _, name := range set.Distinct(names...) {
		lists = append(lists, byName[name])
	}
	faulty := set.Enough() - 1
	if len(lists) < set.Quorum() {
		return nil, errors.Join(fmt.Errorf("too few validators of ledger %s list its open calls", a.Ledger.Name), err)
	}
	listers := map[route.Pair][]int{}
	for node, list := range lists {
		for _, status := range list.GetPairs() {
			pair := status.GetPair()
			name := route.Pair{From: pair.GetFrom(), To: pair.GetTo(), Lane: uint8(pair.GetLane())}
			if slices.Contains(listers[name], node) {
				continue
			}
			listers[name] = append(listers[name], node)
			if len(listers[name]) == min(faulty+1, len(lists)-faulty) {
				pairs = append(pairs, &ferryv1.Pair{From: name.From, To: name.To, Lane: uint32(name.Lane)})
			}
		}
	}
	return pairs, nil
}
