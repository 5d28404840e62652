package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// inboxNode has one call waiting on any pair.
type inboxNode struct{ nodeAt }

func (n inboxNode) Inbox(_ context.Context, req *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	res := &ledgerv1.InboxResponse{Height: n.height}
	for _, wanted := range req.Pairs {
		res.Inboxes = append(res.Inboxes, &ledgerv1.Inbox{
			Pair: &ferryv1.PairStatus{Pair: wanted.Pair, Received: 1}, Calls: []*ferryv1.WaitingCall{{Index: 1}},
			Through: 1,
		})
	}
	return res, nil
}

// The blocks between may have revoked the token.
func TestNoOfferComesFromABlockThatTheGatewayHasNotFollowed(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, inboxNode{nodeAt{height: 9}})
	g.feed.start(&ledgerv1.InfoResponse{Height: 5}, time.Now())
	g.feed.setLost(true)
	// It has no connection, so an offer would end the test with a panic.
	s := &offerStream{
		gateway: g, service: "clerk", pairs: map[caller]*offered{}, window: newWindow(time.Minute),
		readStride: firstStride,
	}
	s.review(s.pair(caller{ledger: "bank", service: "echo"}, 5))
	if err := s.offer(asAnyService(t, g)); !errors.Is(err, errLost) {
		t.Errorf("the stream ends with %v", err)
	}
}

func TestCallsThatAreHiddenWhileTheirPairAwaitsAnAckAreReadAgain(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, inboxNode{nodeAt{height: 5}})
	g.feed.start(&ledgerv1.InfoResponse{Height: 5}, time.Now())
	s := &offerStream{
		gateway: g, service: "clerk", pairs: map[caller]*offered{}, window: newWindow(time.Minute),
		readStride: firstStride, shift: shift{begun: true, held: true},
	}
	s.review(s.pair(caller{ledger: "bank", service: "echo"}, 5))
	req, reading := s.nextRead()
	s.take(&ledgerv1.InboxResponse{Height: 5, Inboxes: []*ledgerv1.Inbox{{
		Pair: &ferryv1.PairStatus{Pair: req.Pairs[0].Pair, Received: 3, AwaitsAck: true}, Through: 3,
	}}}, reading)
	if req, _ = s.nextRead(); req != nil {
		t.Errorf("the stream asks for %v before the next block", req)
	}
	if err := s.note(&ledgerv1.Block{Height: 6}); err != nil {
		t.Fatal(err)
	}
	if req, _ = s.nextRead(); len(req.GetPairs()) != 1 || req.Pairs[0].After != 0 {
		t.Errorf("after the next block the stream asks for %v", req)
	}
}
