package offer

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestAServicesStreamsKeepOnlyItsShareOfRecordsOfPairs(t *testing.T) {
	const waiting = maxRecords / 32
	blocks := feed.New(time.Second, time.Minute)
	srv := New(aheadOfFeed{}, "port", submit.Limits{}, blocks, slog.New(slog.DiscardHandler))
	pairs := map[caller]*offered{}
	for i := range waiting {
		pairs[callerOf(&ferryv1.Pair{From: fmt.Sprint("bank/app", i)})] = nil
	}
	follow := func(service string) error {
		s := srv.newStream(t.Context(), &registry.Service{Name: service}, new(ferryv1.OffersRequest))
		s.pairs = pairs
		err := s.note(&ledgerv1.Block{Height: 1})
		if err != nil {
			s.records.add(service, s.recorded, -s.recorded)
		}
		return err
	}
	streams := 0
	for streams < 100 && follow("greedy") == nil {
		streams++
	}
	if streams != 17 || cause.Of(follow("greedy")).GetCause() != ferryv1.Cause_CAUSE_GATEWAY_FULL {
		t.Errorf("%d streams keep %d records each", streams, waiting)
	}
	if err := follow("other"); err != nil {
		t.Errorf("another service's stream: %v", err)
	}
}
