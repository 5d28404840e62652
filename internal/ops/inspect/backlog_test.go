package inspect

import (
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestABacklogThatIsClearingIsNoUnansweredPair(t *testing.T) {
	in := &Inspector{network: &netfile.Network{Ledgers: []netfile.Ledger{
		{Name: "port", BlockMS: 1000, EmptyBlocks: new(false)}, {Name: "customs", BlockMS: 1000},
	}}}
	// So many calls end, and so many join the pair, in ten seconds.
	for name, c := range map[string]struct {
		end, join  uint64
		unanswered bool
	}{
		"a mass expiry": {10_000, 100, false}, "a stall": {0, 100, true},
		"one stall after another": {1, 0, true}, "calls keep expiring": {100, 100, true},
	} {
		var doctor Doctor
		found := false
		for second := range uint64(30) {
			answers := soundAnswers()
			for _, answer := range answers {
				answer.recent.Unanswered = []*tallyv1.Unanswered{{
					Peer: "customs", From: "a", To: "echo", WaitedMs: 600_000,
					Index: 1 + second*c.end/10, Calls: 100_000 + second*c.join/10 - second*c.end/10,
				}}
			}
			r := &reading{
				Ledger: Ledger{Name: "port", Own: true}, routes: answers[0].said, held: new(ledgerv1.HeldResponse),
			}
			r.weigh(answers, light.Named("a", "b", "c", "d"))
			s := &Snapshot{Taken: time.Unix(1000+int64(second), 0)}
			s.merge([]*reading{r, {Ledger: Ledger{Name: "customs"}}})
			in.addRecent(s, r)
			diagnosis := doctor.Observe(in.network, s)
			named := slices.ContainsFunc(diagnosis.Findings, func(f Finding) bool { return f.Kind == UnansweredPair })
			if found = found || named; named != c.unanswered && (named || diagnosis.Conclusive) {
				t.Fatalf("%s: after %d s doctor finds %v", name, second, diagnosis.Findings)
			}
		}
		if found != c.unanswered {
			t.Errorf("%s: doctor never names the pair", name)
		}
	}
}
