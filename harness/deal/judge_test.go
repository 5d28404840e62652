package deal_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// judged takes runs such as "a prepared 1", of one deal from s to a, b and c. An end on s has its outcome too.
func judged(t *testing.T, runs string) *deal.Judge {
	judge := new(deal.Judge)
	for run := range strings.SplitSeq(runs, ";") {
		words := strings.Fields(run)
		ledger, handler := words[0], words[1]
		log := event.Log{Service: deal.Name, Data: []byte(handler + " id s,a,b,c")}
		for _, detail := range words[2:] {
			log.Data = append(log.Data, " "+strings.Repeat(detail, 8)...)
		}
		var outcomes []byte
		if reason, ends := map[string]contract.Reason{"committed": 0, "aborted": 1}[handler]; ends && ledger == "s" {
			outcome := event.Outcome{Key: "kkkkkkkk", Reason: reason}
			outcome.Pair = route.Pair{From: deal.Name}
			outcomes = outcome.AppendTo(nil)
		}
		if err := judge.Block(ledger, log.AppendTo(nil), outcomes); err != nil {
			t.Fatal(err)
		}
	}
	return judge
}

func TestTheJudgeFindsEachBreach(t *testing.T) {
	const two = "s proposed k 1 2 3; a prepared 1; b prepared 2;"
	const begun = two + "c prepared 3; s committed; a committed 1; b committed 2"
	for _, c := range []struct {
		runs, excused string
		heard         deal.Fate
		want          string
	}{
		{begun + "; c committed 3", "", deal.Executed, ""},
		{two + "s aborted; a aborted 1; b aborted 2", "", deal.RolledBack, ""},
		{begun + "; c aborted 3", "c", deal.Saved, ""},
		{begun + "; c aborted 3", "", deal.Saved, "is split"},
		{two + "s committed; a committed 1; b committed 2", "", deal.Saved, "is split"},
		{begun, "", deal.Saved, "is open"},
		{begun, "s", deal.Unknown, "is open"},
		{begun + "; c committed 3; c committed 3", "", deal.Saved, "after an earlier run"},
		{two + "s aborted; a aborted 1; b aborted 2; c aborted 3", "", deal.Saved, "never took it on"},
		{begun + "; c committed 4", "", deal.Saved, "another payload"},
		{begun + "; c committed 3", "", deal.RolledBack, "did not apply"},
		{begun + "; c committed 3", "", deal.Refused, "never be saved"},
		{"a prepared 1; a aborted 1", "", deal.Saved, "no block did"},
	} {
		judge := judged(t, c.runs)
		judge.Heard("s", "kkkkkkkk", c.heard)
		found := judge.Findings(c.excused)
		if err := found.Err(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.runs, err, c.want)
		}
	}
}
