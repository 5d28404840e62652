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
