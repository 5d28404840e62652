package event_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// Each byte of the input chooses one call's names, reason and form.
func FuzzEndsAreThoseOfTheWholeRecords(f *testing.F) {
	var all []byte
	for choice := range 256 {
		all = append(all, byte(choice), byte(choice), byte(choice)^32, byte(choice*37))
	}
	f.Add(all)
	f.Fuzz(func(t *testing.T, choices []byte) {
		var outcomes, verdicts []byte
		var want []event.End
		for i, c := range choices {
			pick := func(bit int, values ...string) string { return values[c>>bit&1] }
			pair := route.Pair{From: pick(0, "a", "ab"), To: pick(1, "b", "bb"), Lane: c >> 2 & 1}
			place := event.Place{Peer: pick(3, "bank", "port"), Pair: pair, Index: uint64(i) << (c % 40)}
			reason := contract.Reason(c>>5) % (contract.Pending + 1)
			outcome := event.Outcome{
				Place: place, Key: strings.Repeat("k", int(c)), SavedHeight: uint64(i), Reason: reason,
				Result: choices[:1],
			}
			verdict := event.Verdict{Place: place, Reason: reason, Payload: choices[:1], WasPending: i%3 == 0}
			if c&16 != 0 {
				outcome.Timed, verdict.Deal = true, make([]byte, len(route.Hash{}))
			}
			outcomes, verdicts = outcome.AppendTo(outcomes), verdict.AppendTo(verdicts)
			want = append(want, event.End{Peer: place.Peer, Pair: pair, Reason: reason})
		}
		want = slices.Compact(want)
		if got := slices.Collect(event.OutcomeEnds(append(outcomes, 1, 9))); !slices.Equal(got, want) {
			t.Errorf("the outcomes' ends are %v, want %v", got, want)
		}
		if got := slices.Collect(event.VerdictEnds(append(verdicts, 9))); !slices.Equal(got, want) {
			t.Errorf("the verdicts' ends are %v, want %v", got, want)
		}
	})
}
