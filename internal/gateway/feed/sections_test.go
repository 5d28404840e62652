package feed

import (
	"iter"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

func TestAStreamDecodesOnlyItsOwnServicesEvents(t *testing.T) {
	block := &ledgerv1.Block{}
	for position, service := range "aabcacbb" {
		place := event.Place{Peer: "bank", Pair: route.Pair{From: string(service), To: "a"}, Index: uint64(position)}
		block.Outcomes = (&event.Outcome{Place: place, Reason: contract.Executed}).AppendTo(block.Outcomes)
	}
	decoded := 0
	s := &Section[event.Outcome]{bytes: Outcomes.bytes}
	s.decode = func(events []byte) iter.Seq2[event.Outcome, error] {
		decoded += len(events)
		return event.Outcomes(events)
	}
	var got []uint32
	err := s.Each(block, []string{"c", "a", "d"}, func(o event.Outcome, position uint32) error {
		if got = append(got, position); o.Index != uint64(position) {
			t.Errorf("event %d has position %d", o.Index, position)
		}
		return nil
	})
	if err != nil || !slices.Equal(got, []uint32{0, 1, 3, 4, 5}) || decoded != len(block.Outcomes)*5/8 {
		t.Errorf("got the events %v from %d of %d bytes: %v", got, decoded, len(block.Outcomes), err)
	}
}
