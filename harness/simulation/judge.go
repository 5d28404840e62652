package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/record"
)

// unfinished describes the work that is left among the honest ledgers that are present.
func (w *world) unfinished(absent *ledger) (left []string) {
	counts := func(name string) bool { l := w.ledger(name); return l != absent && !w.excused(l) }
	// A deal with a third ledger that does not count may stay open.
	left, mayPend := w.openDeals(absent), w.deals() && w.excusedFromDeals(absent) != nil
	if len(w.links) > 0 {
		left = append(left, slices.Min(slices.Collect(maps.Keys(w.links)))+" has not ended")
	}
	for _, c := range w.traffic.calls {
		if counts(c.source.name) && counts(c.op.Peer.Ledger) && !c.resolved() {
			left = append(left, fmt.Sprint("call ", c, " is open"))
			break
		}
	}
	for _, l := range w.ledgers {
		if !counts(l.name) {
			continue
		}
		if !l.admin.idle() || !l.gateway.idle() {
			left = append(left, l.name+" has batches unanswered")
		}
		for _, status := range l.finalized().Routes() {
			if peer := w.ledger(status.GetPeer()); peer == absent {
				continue
			} else if w.excused(peer) {
				if w.liar.lie == restored && status.GetFrozen() == "" && l.forkedBy(peer) {
					left = append(left, fmt.Sprint("R15: ", l, " has not frozen ", peer, ", which forked their route"))
				}
				continue
			}
			back, _, _ := w.ledger(status.GetPeer()).finalized().Receiver(l.name)
			if status.GetSaved() != status.GetSettled() || status.GetUndecided()+status.GetUnsealed() > 0 ||
				status.GetHead() != back.Cursor.Segment || status.GetFrozen() != "" ||
				status.GetLongCalls()+status.GetPending()+status.GetDeferred()+status.GetInDoubt() > 0 && !mayPend {
				left = append(left,
					fmt.Sprint(l, " has {", status, "}, and its peer has segment ", back.Cursor.Segment))
			} else if window := status.GetOutbound(); window.GetCalls()+window.GetBytes() > 0 {
				w.fail("R8: %s has settled all its calls to %s and still counts {%v}", l, status.GetPeer(), window)
			}
		}
	}
	return left
}

// forkedBy reports whether a peer keeps a segment other than the one that this ledger took under that
// number: at the cursor, or at the peer's head while that is behind the cursor.
func (l *ledger) forkedBy(peer *ledger) bool {
	receiver, _, _ := l.finalized().Receiver(peer.name)
	head, _, _ := peer.finalized().Outgoing(l.name)
	number := min(head.Segment, receiver.Cursor.Segment)
	segment, kept := peer.finalized().Segment(l.name, number)
	return kept && segment.Head != l.finalized().Rewound(peer.name, number).Cursor
}

// judge hands the finalized histories to the checker that judges real runs.
func (w *world) judge() {
	sources := map[string]record.Source{}
	for _, l := range w.ledgers {
		if !w.excused(l) {
			sources[l.name] = source{l}
		}
	}
	w.must(w.traffic.record.Collect(context.Background(), sources))
	report := check.Check(w.traffic.record)
	w.must(report.Err())
	w.seen["calls checked"] += int(report.Saved)
	w.seen["follow-on calls checked"] += int(report.FollowOns)
}

// source implements record.Source. The record reads ledgers side by side, so it touches only its own.
type source struct{ l *ledger }

func (s source) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{Height: uint64(s.l.final)}, nil
}

func (s source) Follow(
	_ context.Context, request *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) error {
	for _, b := range s.l.chain[request.GetFrom() : request.GetTo()+1] {
		if err := handle(&ledgerv1.FollowResponse{Block: b.Record(b.env.Height, b.env.Time, b.env.Time)}); err != nil {
			return err
		}
	}
	return nil
}

func (s source) Pairs(_ context.Context, request *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	response := &ledgerv1.PairsResponse{Height: uint64(s.l.final)}
	for _, pair := range request.GetPairs() {
		status, err := s.l.finalized().Pair(pair)
		if err != nil {
			return nil, err
		}
		response.Pairs = append(response.Pairs, status)
	}
	return response, nil
}

func (s source) Query(_ context.Context, request *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	response := &ledgerv1.QueryResponse{Height: uint64(s.l.final)}
	for _, input := range request.GetInputs() {
		output, err := s.l.finalized().QueryContract(request.GetService(), input)
		if err != nil {
			return nil, err
		}
		response.Outputs = append(response.Outputs, output)
	}
	return response, nil
}

func (s source) Routes(context.Context, *ledgerv1.RoutesRequest) (*ledgerv1.RoutesResponse, error) {
	routes := slices.DeleteFunc(s.l.finalized().Routes(), func(status *ferryv1.RouteStatus) bool {
		return s.l.excused(s.l.ledger(status.GetPeer()))
	})
	return &ledgerv1.RoutesResponse{Routes: routes}, nil
}

func (s source) Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return &ledgerv1.RegistryResponse{Registry: s.l.finalized().Registry().Encode()}, nil
}

func parsePair(pair *ferryv1.Pair) contract.Pair {
	address := func(text string) (a contract.Address) {
		a.Ledger, a.Service, _ = strings.Cut(text, "/")
		return a
	}
	return contract.Pair{From: address(pair.GetFrom()), To: address(pair.GetTo()), Lane: uint8(pair.GetLane())}
}
