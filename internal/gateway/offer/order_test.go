package offer

import (
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// A holder is a copy that has just been given every lot. None of its passes reaches the ledger.
type holder struct {
	*stream
	pair *offered
	lots []uint64
}

func newHolder(t *testing.T, srv *Server, name uint64) holder {
	s := srv.newStream(t.Context(), &registry.Service{Name: "clerk"},
		&ferryv1.OffersRequest{Concurrency: 1, MaxRun: 8, Shared: true, InOrder: true})
	s.shift = shift{Shift: txn.Shift(name << 32), begun: true}
	s.crew = &crew{name: uint32(name), awaited: map[uint32]awaited{}}
	o := s.pair(caller{ledger: "bank", service: "echo"}, 0, 0, streamHeight)
	return holder{s, o, slices.Repeat([]uint64{name << 32}, txn.Lots)}
}

// settleIn makes it one that had the pair long before its calls came, and that passes them 10 s early.
func (h holder) settleIn() holder {
	h.crew.lots = h.lots
	h.order.follow(h.lots, 0)
	h.order.adopt(h.pair)
	h.pair.voting, h.pair.passBeforeMs = true, streamTimeMs+10_000
	return h
}

// offers returns those of two calls that it is offered in a block.
func (h holder) offers(t *testing.T, decided uint64, leftMs ...int64) (indexes []uint64, restart bool) {
	h.pair.received = 2
	h.review(h.pair)
	if err := h.note(&ledgerv1.Block{Height: streamHeight, TimeUnixMs: streamTimeMs}); err != nil {
		t.Fatal(err)
	}
	for req, reading := h.nextRead(); len(reading) > 0; req, reading = h.nextRead() {
		inbox := &ledgerv1.Inbox{
			Pair: &ferryv1.PairStatus{Pair: req.Pairs[0].Pair, Inbound: decided, Received: 2}, Through: 2,
		}
		for i := max(decided, req.Pairs[0].After); i < 2; i++ {
			call := &ferryv1.WaitingCall{Index: i + 1, DeadlineUnixMs: streamTimeMs + leftMs[i]}
			inbox.Calls = append(inbox.Calls, call)
		}
		res := &ledgerv1.InboxResponse{Height: streamHeight, Inboxes: []*ledgerv1.Inbox{inbox}, Crew: h.lots}
		runs, err := h.take(res, reading)
		if err != nil {
			t.Fatal(err)
		}
		for _, run := range runs {
			for _, offer := range run.Offers {
				indexes, restart = append(indexes, offer.Index), run.Restart
			}
		}
	}
	return indexes, restart
}

func TestACallThatWasPassedOverIsNotOfferedLateByAnotherCopy(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{}, 0)
	for leftMs, want := range map[int64][]uint64{0: {2}, 400: {2}, 2999: {2}, 3000: {1, 2}, 9000: {1, 2}} {
		first, _ := newHolder(t, s.Server, 1).settleIn().offers(t, 0, leftMs, 60_000)
		second, _ := newHolder(t, s.Server, 2).offers(t, 0, leftMs, 60_000)
		if !slices.Equal(slices.Concat(first, second), want) {
			t.Errorf("with %d ms left for call 1, the offers were %v and then %v", leftMs, first, second)
		}
	}
}

func TestANewHolderGoesPastACallOnlyWithItsVerdict(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{}, 0)
	h := newHolder(t, s.Server, 1)
	if offers, _ := h.offers(t, 0, 400, 400); len(offers) > 0 {
		t.Fatalf("the offers were %v, while another copy may have call 1 in hand", offers)
	}
	h.pair.restarted = true
	// No call is behind the last, so that one is not given up.
	if offers, restart := h.offers(t, 1, 400, 400); !slices.Equal(offers, []uint64{2}) || !restart {
		t.Errorf("the offers were %v, and restart was %t", offers, restart)
	}
}
