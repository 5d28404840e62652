package offer

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAStandbyBidsOnlyForTheCallInHandWhileTheHolderGivesSignsW2(t *testing.T) {
	const began = 100
	s := &stream{Server: &Server{limits: submit.LimitsFor(1000, 1<<20, time.Second, 0)}, service: "clerk"}
	s.feed = feed.New(time.Second, time.Minute)
	s.shift.Shift = txn.Baton{}.Begin(4)
	inHand, other := &offered{from: caller{lane: 1}}, &offered{from: caller{lane: 2}}
	want := func(when string, height uint64, bids [2]bool) {
		t.Helper()
		if may := s.mayBid(height); [2]bool{may(inHand), may(other)} != bids {
			t.Errorf("%s it may bid for the call in hand: %t, and for another: %t", when, may(inHand), may(other))
		}
	}
	sign := func(height uint64) {
		s.offering.noteSign(s.service, inHand.from, txn.Baton{}.Begin(2).Round(0), height)
	}
	wait := patience(s.limits)

	want("before any sign", began, [2]bool{true, true})
	sign(began)
	want("just after a sign", began+wait-1, [2]bool{false, false})
	sign(began + wait - 1)
	want("while the signs go on", began+wait, [2]bool{true, false})
	want("once they have ended", began+2*wait-1, [2]bool{true, true})
	s.replaces = txn.Baton{}.Begin(2).Name()
	want("if the signs were those of its own last stream", began+wait, [2]bool{true, true})
}

func TestACopyThatLostTheBatonLateInACallLeavesTheNextAsLongW2(t *testing.T) {
	const began, takes = 100, 20
	s, o := streamWith(t, &ferryv1.OffersRequest{}, 1)
	s.feed = feed.New(time.Second, time.Minute)
	s.feed.Start(&ledgerv1.InfoResponse{Height: began + takes}, time.Now())
	o.firstSince, s.shift.lostAt = began, began+takes-1
	s.heard(o, &ferryv1.Ballot{Votes: []*ferryv1.Vote{{Index: 1}}})
	if redone := s.shift.lostAt + takes; s.mayBid(redone)(o) || !s.mayBid(redone+patience(s.limits))(o) {
		t.Errorf("it bids again after %d blocks", o.redoTakes)
	}
}
