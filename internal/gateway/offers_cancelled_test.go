package gateway

import (
	"fmt"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
)

// The caller is allowed, so its calls are hidden for good. A node looks at each of them in every read.
func TestCancelledCallsArePassedOverOnceWhileTheirPairAwaitsAnAck(t *testing.T) {
	t.Parallel()
	const cancelled, first, blocks = 200_000, 5, 10
	g := gatewayOf(t, nodeAt{height: first})
	g.feed.start(&ledgerv1.InfoResponse{Height: first}, time.Now())
	g.access.Store(&access{services: map[string]*registry.Service{"clerk": {Name: "clerk", Callers: []string{"*"}}}})
	s := &offerStream{
		gateway: g, service: "clerk", pairs: map[caller]*offered{}, window: newWindow(time.Minute),
		readStride: firstStride, shift: shift{begun: true, held: true},
	}
	s.review(s.pair(caller{ledger: "bank", service: "echo"}, first))
	scanned := uint64(0)
	for height := uint64(first); height < first+blocks; height++ {
		if req, reading := s.nextRead(); len(reading) > 0 {
			scanned += cancelled - req.Pairs[0].After
			s.take(&ledgerv1.InboxResponse{Height: height, Inboxes: []*ledgerv1.Inbox{{
				Pair:    &ferryv1.PairStatus{Pair: req.Pairs[0].Pair, Received: cancelled, AwaitsAck: true},
				Through: cancelled,
			}}}, reading)
		}
		if err := s.note(&ledgerv1.Block{Height: height + 1}); err != nil {
			t.Fatal(err)
		}
	}
	var wrong error
	if scanned > cancelled {
		wrong = fmt.Errorf("%d cancelled calls are read %d times in %d blocks", cancelled, scanned/cancelled, blocks)
	}
	openbug.Shows(t, "Very many cancelled calls hold up a worker's other callers while their pair awaits an ack", wrong)
}
