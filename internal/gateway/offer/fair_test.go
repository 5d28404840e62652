package offer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestALedgerGainsNoTurnsByInventingCallersP5(t *testing.T) {
	var r rota
	for i := range 100 {
		r.push(&offered{from: caller{ledger: "rogue", service: fmt.Sprint("s", i)}})
	}
	for lane := range uint8(2) {
		r.push(&offered{from: caller{"port", "gate", lane}})
	}
	for turn, want := range []string{"rogue", "port", "rogue", "port", "rogue", "rogue"} {
		if got := r.pop().from.ledger; got != want {
			t.Errorf("turn %d goes to %s", turn, got)
		}
	}
}

// crowded is a gateway whose ledger has more held pairs on its first route than any list takes.
type crowded struct{ aheadOfFeed }

func (crowded) Held(_ context.Context, _ uint64, req *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, *ferryv1.Failure) {
	res := &ledgerv1.HeldResponse{Height: streamHeight}
	for i := range req.Limit {
		pair := &ferryv1.Pair{From: fmt.Sprint("rogue/s", i), To: "port/clerk"}
		res.Pairs = append(res.Pairs, &ferryv1.PairStatus{Pair: pair, Received: 1})
	}
	if req.Service == "" {
		res.Pairs[1].Pair.From = "customs/desk"
		res.Pairs[3].Pair = &ferryv1.Pair{From: "customs/other", To: "port/echo"}
	}
	return res, nil
}

func TestOnePeersHeldPairsHideNoOthersFromANewStreamP5(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1}, 1)
	for s.gateway, s.relist = (crowded{}), true; s.relist; {
		if err := s.list(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	own, other := s.pairs[caller{"customs", "desk", 0}], s.pairs[caller{"customs", "other", 0}]
	if own == nil || other != nil {
		t.Errorf("the stream knows its own pair as %v, and another service's as %v", own, other)
	}
}

func TestARunOfLegsFitsAResponse(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, MaxRun: maxRunOffers}, maxRunOffers)
	s.readStride = 2 * maxRunOffers
	name := strings.Repeat("n", 2*limit.NameBytes)
	leg := &ferryv1.LegStatus{Pair: &ferryv1.Pair{From: name, To: name}}
	deal := &ferryv1.Deal{Legs: slices.Repeat([]*ferryv1.LegStatus{leg}, limit.DealLegs)}
	inbox := &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Received: maxRunOffers}, Through: maxRunOffers}
	for i := range uint64(maxRunOffers) {
		inbox.Calls = append(inbox.Calls, &ferryv1.WaitingCall{
			Index: i + 1, DeadlineUnixMs: math.MaxInt64, Payload: make([]byte, 700), Deal: deal,
		})
	}
	if _, runs := reads(t, s, inbox); proto.Size(runs[0]) > 4<<20 {
		t.Errorf("a run of %d legs has %d bytes", len(runs[0].Offers), proto.Size(runs[0]))
	}
}

func TestEachPairHasItsTurnWithinALapHoweverBusyTheOthersAreW6(t *testing.T) {
	const ledgers, callers, lanes = 3, 4, 5
	var r rota
	waits := map[*offered]int{}
	for ledger := range ledgers {
		for service := range callers - ledger {
			for lane := range lanes - service {
				o := &offered{from: caller{fmt.Sprint(ledger), fmt.Sprint(service), uint8(lane)}}
				waits[o] = 0
				r.push(o)
			}
		}
	}
	for range 1000 {
		served := r.pop()
		r.push(served)
		for o := range waits {
			if waits[o]++; waits[o] > ledgers*callers*lanes {
				t.Fatalf("%v has waited for %d turns", o.from, waits[o])
			}
		}
		waits[served] = 0
	}
}
