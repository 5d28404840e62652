package judge

import (
	"strings"
	"testing"

	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// twoCalls has a pair with room for two calls and 100 bytes. The first, of 60, is saved in block 10 of a and decided in
// block 50 of b, whose segment 8 has the receipt. Block 20 of a takes that and saves 60 more, and block 22 calls back.
type twoCalls struct {
	a, b          *history.Ledger
	first, second *call
}

func newTwoCalls() twoCalls {
	pair := escrow.Pair{From: "a/till", To: "b/till"}
	end := history.End{Result: strings.Repeat("r", 40)}
	return twoCalls{
		a: &history.Ledger{Seals: map[string][]history.Seal{"b": {
			{Height: 5, Head: 1, Ack: 6}, {Height: 10, Head: 2, Ack: 7}, {Height: 20, Head: 3, Ack: 8},
			{Height: 21, Head: 4, Ack: 9},
		}}},
		b: &history.Ledger{
			Terms:    history.Terms{PairCalls: 2, PairBytes: 100, RouteCalls: 100, RouteBytes: 1000},
			Received: []history.Event{{Place: history.Place{Height: 50}, Pair: pair, Index: 1}},
			Seals: map[string][]history.Seal{"a": {
				{Height: 49, Head: 7, Ack: 1}, {Height: 50, Head: 8, Ack: 2}, {Height: 51, Head: 9, Ack: 2},
			}},
		},
		first: &call{
			locked:  &escrow.Entry{Pair: pair, Index: 1, Height: 10, Size: 60},
			outcome: &history.Event{Place: history.Place{Height: 22}, End: end},
		},
		second: &call{locked: &escrow.Entry{Pair: pair, Index: 2, Height: 20, Size: 60}},
	}
}

func (s twoCalls) callMissing() {
	s.first.locked.Pair.To, s.second.locked.Pair.To, s.b.Received = "b/missing", "b/missing", nil
}

func TestOnlyAReceiptFreesAPayloadsBytesR8(t *testing.T) {
	const payloads = "120 unsettled bytes on a pair"
	for name, c := range map[string]struct {
		change func(twoCalls)
		phrase string
	}{
		"the receipt has come":          {func(twoCalls) {}, ""},
		"it comes a block later":        {func(s twoCalls) { s.a.Seals["b"][2].Ack = 7 }, payloads},
		"it is made a block later":      {func(s twoCalls) { s.b.Received[0].Height++ }, payloads},
		"no seal acks it":               {func(s twoCalls) { s.a.Seals["b"] = s.a.Seals["b"][:2] }, payloads},
		"the callee's seals are unread": {func(s twoCalls) { s.b.Seals = nil }, payloads},
		"the verdict is not listed":     {func(s twoCalls) { s.b.Received = nil }, payloads},
		"the result is a byte too long": {func(s twoCalls) { s.first.outcome.Result += "r" }, "101 unsettled bytes"},
		"the outcome keeps its place":   {func(s twoCalls) { s.b.PairCalls-- }, "2 unsettled calls on a pair"},
		"a missing service's has come":  {twoCalls.callMissing, ""},
		"a missing service's has not":   {func(s twoCalls) { s.callMissing(); s.a.Seals["b"][2].Ack = 7 }, payloads},
	} {
		s := newTwoCalls()
		c.change(s)
		j := &court{
			History: &history.History{Ledgers: map[string]*history.Ledger{"a": s.a, "b": s.b}},
			Report:  &Report{Violations: map[string][]string{}, Seen: map[string]int{}},
			pairs:   map[escrow.Pair][]*call{s.first.locked.Pair: {s.first, s.second}},
		}
		j.checkWindows()
		if report := j.String(); !strings.Contains(report, c.phrase) || c.phrase == "" && len(j.Violations) > 0 {
			t.Errorf("%s: want %q in\n%s", name, c.phrase, report)
		}
	}
}
