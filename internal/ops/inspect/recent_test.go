package inspect

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
)

// soundAnswer is of an idle ledger, port, whose last ten calls to customs/desk were refused.
func soundAnswer(node string) probed {
	return probed{
		Down: Down{Name: node},
		said: &ledgerv1.RoutesResponse{
			Height: 7, TimeUnixMs: 1000, Routes: []*ferryv1.RouteStatus{{Peer: "customs"}},
			Validators: &ledgerv1.Validators{Total: 4, Signing: 4},
		},
		survey: &ledgerv1.SurveyResponse{Cursors: []*ledgerv1.Cursor{{Peer: "customs"}}},
		recent: &tallyv1.RecentResponse{CoveredMs: 60_000, Flows: []*tallyv1.Flow{
			{Peer: "customs", Callee: "desk", Streak: leastStreak, Reason: uint32(ferryv1.Reason_REASON_REFUSED)},
		}},
	}
}

func soundAnswers() []probed {
	return []probed{soundAnswer("a"), soundAnswer("b"), soundAnswer("c"), soundAnswer("d")}
}

// diagnose watches port for a minute, in which its nodes always give the same answers.
func diagnose(answers []probed, state *ledgerv1.RoutesResponse) (found []string) {
	in := &Inspector{network: &netfile.Network{Ledgers: []netfile.Ledger{
		{Name: "port", BlockMS: 1000, EmptyBlocks: new(false)}, {Name: "customs", BlockMS: 1000},
	}}}
	var doctor Doctor
	var diagnosis Diagnosis
	for second := range int64(60) {
		r := &reading{Ledger: Ledger{Name: "port", Own: true}, routes: state, held: new(ledgerv1.HeldResponse)}
		for _, answer := range answers {
			r.noteTroubles(answer)
		}
		r.weigh(answers, light.Named("a", "b", "c", "d"))
		s := &Snapshot{Taken: time.Unix(1000+second, 0)}
		s.merge([]*reading{r, {Ledger: Ledger{Name: "customs"}}})
		in.addRecent(s, r)
		diagnosis = doctor.Observe(in.network, s)
	}
	for _, f := range diagnosis.Findings {
		found = append(found, fmt.Sprint(f.Kind, ": ", f.Subject, ": ", f.Problem))
	}
	return found
}

func TestS2OneNodeHidesNothingAndAccusesOnlyUnderItsOwnName(t *testing.T) {
	const truth = "rolled-back calls: port -> customs/desk: its last 10 calls were all rolled back, " +
		"the latest 0s ago as refused"
	for name, c := range map[string]struct {
		lie func(*probed)
		// also is in the one finding that the lie may add.
		also string
	}{
		"none":               {lie: func(*probed) {}},
		"has counted longer": {lie: func(p *probed) { p.recent = &tallyv1.RecentResponse{CoveredMs: 61_000} }},
		"makes rollbacks up": {lie: func(p *probed) {
			p.recent.Flows = append(p.recent.Flows, &tallyv1.Flow{Peer: "customs", Callee: "echo", Streak: 99})
		}},
		"rewords them": {lie: func(p *probed) { p.recent.Flows[0].Reason, p.recent.Flows[0].Streak = 1<<20, 99 }},
		"makes a late call up": {lie: func(p *probed) {
			p.recent.LongRoutes = []*tallyv1.LongRoute{{Peer: "customs", Cancelling: true}}
			p.recent.Unanswered = []*tallyv1.Unanswered{{Peer: "customs", From: "a", To: "desk", WaitedMs: 1 << 30}}
		}},
		"holds a delivery": {lie: func(p *probed) { p.survey.Cursors[0].Pending = 5 }},
		"sees few signers": {lie: func(p *probed) { p.said.Validators.Signing = 1 }},
		"accuses a key":    {func(p *probed) { p.said.Validators.DoubleSigners = []string{"key"} }, "the word of "},
		"awaits a block":   {func(p *probed) { p.said.BlockOverdue = true }, "the word of "},
		"is stuck":         {func(p *probed) { p.said.StuckHandler = "Execute" }, "on 1 of its"},
		"lets a root expire": {func(p *probed) {
			expired := &ledgerv1.TroubleReport{Kind: ledgerv1.Trouble_TROUBLE_EXPIRED_TRUST_ROOT, Peer: "customs"}
			p.said.Troubles = append(p.said.Troubles, expired)
		}, " says: "},
	} {
		for liar := range 5 {
			answers := append(soundAnswers(), soundAnswer("spare"))
			c.lie(&answers[liar])
			found := diagnose(answers, soundAnswer("").said)
			rest := slices.DeleteFunc(slices.Clone(found), func(f string) bool {
				return c.also != "" && strings.Contains(f, c.also)
			})
			if !slices.Equal(rest, []string{truth}) || c.also != "" && len(found) != 2 {
				t.Errorf("%s, by node %d: found %q", name, liar, found)
			}
		}
	}
}

func TestCountsOutlastTheRestartOfHalfTheNodesAndTheFirstBlockAfterARest(t *testing.T) {
	answers := soundAnswers()
	answers[0].recent, answers[1].recent = new(tallyv1.RecentResponse), new(tallyv1.RecentResponse)
	later := proto.CloneOf(answers[0].said)
	later.Height, later.TimeUnixMs = later.Height+1, later.TimeUnixMs+600_000
	if found := diagnose(answers, later); len(found) != 1 || !strings.HasPrefix(found[0], "rolled-back calls") {
		t.Errorf("found %q", found)
	}
}

func TestARestedServiceHidesNoOtherProblem(t *testing.T) {
	answers := soundAnswers()
	for _, overdue := range []bool{false, true} {
		for _, answer := range answers {
			answer.said.StuckHandler, answer.said.BlockOverdue = "Execute", overdue
		}
		found := diagnose(answers, soundAnswer("").said)
		if !strings.HasPrefix(found[0], "stuck handler") || (len(found) == 1) != overdue {
			t.Errorf("with a block overdue: %t, found %q", overdue, found)
		}
	}
}

func TestAWorkerIsBlamedOnlyForMostOfTheLateCalls(t *testing.T) {
	bounds := []int64{1000, 3000, 5000, 7500, 10_000, 20_000}
	ended := func(longestMS int64, times ...uint64) *Ended {
		return new(endedOf(&tallyv1.Counts{Times: times, LongestMs: longestMS}, bounds, 5000))
	}
	calls := ended(13_000, 68, 0, 0, 20, 21, 42)
	if calls.DelayedBy(ended(8000, 0, 0, 0, 0, 1)) || calls.DelayedBy(ended(8000, 0, 150, 0, 0, 1)) {
		t.Error("one slow vote is blamed for 83 late calls")
	}
	if !calls.DelayedBy(ended(12_000, 68, 0, 10, 20, 21, 32)) {
		t.Error("a worker that took nearly all of the time is not blamed")
	}
	if !ended(21_000, 0, 0, 0, 0, 0, 12, 1).DelayedBy(ended(21_000, 0, 0, 0, 0, 12, 0, 1)) {
		t.Error("waits just under a bound are not blamed for calls just over it")
	}
}

func TestDoctorFindsNoRouteHealthyBeforeItsNodesHaveSearchedAllItsCalls(t *testing.T) {
	network := &netfile.Network{Ledgers: []netfile.Ledger{
		{Name: "port", BlockMS: 1000, EmptyBlocks: new(false)}, {Name: "customs", BlockMS: 1000},
	}}
	const hour = 3_600_000
	look := func(doctor *Doctor, after time.Duration, unreadMS ...int64) string {
		answers := soundAnswers()
		for i, answer := range answers {
			answer.said.Routes[0].Pending, answer.recent.Flows = 1, nil
			answer.recent.LongRoutes = []*tallyv1.LongRoute{{Peer: "customs", UnreadMs: unreadMS[i]}}
		}
		r := &reading{Ledger: Ledger{Name: "port", Own: true}, routes: answers[0].said, held: &ledgerv1.HeldResponse{}}
		r.weigh(answers, light.Named("a", "b", "c", "d"))
		s := &Snapshot{Taken: time.Unix(1000, 0).Add(after)}
		s.merge([]*reading{r, {Ledger: Ledger{Name: "customs"}}})
		diagnosis := doctor.Observe(network, s)
		var kinds []Kind
		for _, f := range diagnosis.Findings {
			kinds = append(kinds, f.Kind)
		}
		return fmt.Sprint(diagnosis.Conclusive, kinds)
	}
	var ends, lasts, liedTo Doctor
	for i, c := range [][2]string{
		{look(&ends, 0, hour, hour, hour, 0), "false []"},
		{look(&ends, 9*time.Second, 8000, 8000, 8000, hour), "true []"},
		{look(&lasts, 0, hour, hour, hour, 0), "false []"},
		{look(&lasts, searchPatience, hour, hour, hour, 0), "true [unchecked calls]"},
		{look(&liedTo, 0, 0, 0, 0, hour), "true []"},
	} {
		if c[0] != c[1] {
			t.Errorf("look %d gives %q, and not %q", i, c[0], c[1])
		}
	}
}

func TestADoubleSignerWhomEnoughNodesAccuseIsNotInDoubt(t *testing.T) {
	answers := soundAnswers()
	for _, answer := range answers {
		answer.said.Validators.DoubleSigners = []string{"key"}
	}
	found := strings.Join(diagnose(answers, soundAnswer("").said), "\n")
	if !strings.Contains(found, "conflicting votes, which the nodes' logs hold") {
		t.Errorf("found %q", found)
	}
}
