package judge

import (
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// aheadCall is saved on a at 100 s with a timeout of 10 s, and executed in a block of b at 150 s.
func aheadCall(index, height uint64, shownDeadline int64) *call {
	pair := escrow.Pair{From: "a/till", To: "b/till"}
	return &call{
		locked:   &escrow.Entry{Pair: pair, Index: index, Height: 1, Time: 100_000, Deadline: 110_000},
		executed: &escrow.Entry{Pair: pair, Index: index, Height: height, Time: 150_000, Deadline: shownDeadline},
		outcome:  &history.Event{End: history.End{Verdict: ferryv1.Verdict_VERDICT_EXECUTED}},
	}
}

func TestALeadExcusesOnlyWhatASetbackExplainsR24(t *testing.T) {
	setback := history.Setback{Ledger: "b", By: time.Minute, From: 10 * time.Second, Until: 40 * time.Second}
	for name, c := range map[string]struct {
		setback history.Setback
		calls   []*call
		phrase  string
	}{
		"a lead that shrinks":  {setback, []*call{aheadCall(1, 30, 170_000), aheadCall(2, 31, 169_000)}, ""},
		"no setback":           {history.Setback{}, []*call{aheadCall(1, 30, 170_000)}, "changed on its way"},
		"before the setback":   {setback, []*call{aheadCall(1, 9, 170_000)}, "changed on its way"},
		"after its correction": {setback, []*call{aheadCall(1, 70, 170_000)}, "changed on its way"},
		"two leads in a block": {setback, []*call{aheadCall(1, 30, 170_000), aheadCall(2, 30, 169_000)}, "changed on"},
		"more than the fall":   {setback, []*call{aheadCall(1, 30, 171_000)}, "ahead of its clock"},
		"a lead that grows":    {setback, []*call{aheadCall(1, 30, 169_000), aheadCall(2, 31, 170_000)}, "ahead of"},
		"late by the clock":    {setback, []*call{aheadCall(1, 30, 149_000)}, "past its deadline"},
	} {
		b := &history.Ledger{}
		for height := range uint64(100) {
			heard := history.Block{Height: height, Heard: time.Duration(height) * time.Second}
			b.Live.Outcomes.Blocks = append(b.Live.Outcomes.Blocks, heard)
		}
		j := &court{
			History: &history.History{Setback: c.setback, Ledgers: map[string]*history.Ledger{"b": b}},
			Report:  &Report{Violations: map[string][]string{}, Seen: map[string]int{}},
			pairs:   map[escrow.Pair][]*call{c.calls[0].locked.Pair: c.calls},
		}
		j.gatherLeads()
		j.checkLeads()
		for _, one := range c.calls {
			j.checkDestination(one, history.Till)
			j.checkReason(one, history.Till, one.executed.Time)
		}
		if report := j.String(); !strings.Contains(report, c.phrase) || c.phrase == "" && len(j.Violations) > 0 {
			t.Errorf("%s: want %q in\n%s", name, c.phrase, report)
		}
	}
}
