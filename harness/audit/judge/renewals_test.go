package judge

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/harness/audit/history"
)

func TestARenewalUnderOneShiftNeedsARestart(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s := load(t)
		newestFirst := slices.Clone(s.ledger().Final.Verdicts.Events)
		slices.Reverse(newestFirst)
		verdict := find(s, newestFirst, func(e *history.Event) bool { return e.Executed() })
		vote := find(s, s.Votes, func(v *history.Vote) bool { return v.Result == verdict.Result })
		seen := history.Counters{Exchange: history.Exchange{Height: verdict.Height}, Pair: vote.Pair}
		seen.Pair.Lane = 255
		for block := range uint32(3) {
			seen.Height, seen.Waiting, seen.Renewals = seen.Height+1, block > 0, block/2
			s.Counters = append(s.Counters, seen)
		}
		s.Offers = append(s.Offers,
			history.Offer{Pair: seen.Pair, Index: 1, Round: vote.Round, Height: seen.Height, Restart: restart})
		if report := Judge(s.History).String(); strings.Contains(report, "with no cause") == restart {
			t.Errorf("with a restart: %t, the report is %s", restart, report)
		}
	}
}
