package inspect

import (
	"fmt"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestAPeerThatAnswersAtItsUsualPaceIsNotUnanswered(t *testing.T) {
	in := &Inspector{network: &netfile.Network{Ledgers: []netfile.Ledger{
		{Name: "port", Engine: netfile.Sim, BlockMS: 20, EmptyBlocks: new(false)},
		{Name: "customs", Engine: netfile.Sim, BlockMS: 20},
	}}}
	// Its calls have taken so many seconds, and a receipt now comes every so many.
	for _, c := range []struct {
		took, every int64
		want        string
	}{
		{3, 3, "[]"}, {7, 7, "[slow calls]"}, {12, 12, "[slow calls]"},
		{3, 999, "[unanswered route]"}, {12, 999, "[unanswered route]"},
	} {
		var doctor Doctor
		for ms := int64(0); ms < 50_000; ms += 100 {
			answers := soundAnswers()
			r := &reading{
				Ledger: Ledger{Name: "port", Own: true}, routes: answers[0].said, held: new(ledgerv1.HeldResponse),
			}
			r.weigh(answers, light.Named("a", "b", "c", "d"))
			s := &Snapshot{Taken: time.UnixMilli(1e6 + ms)}
			s.merge([]*reading{r, {Ledger: Ledger{Name: "customs"}}})
			tookMS, times := 1000*c.took, make([]uint64, 2)
			times[min(1, tookMS/usualTargetMS)] = 5
			flow := flowOf(&tallyv1.Flow{
				Callee: "desk", Minute: &tallyv1.Counts{Reasons: []uint64{5}, Times: times, LongestMs: tookMS},
				LongestMs: []int64{tookMS, tookMS, tookMS},
			}, []int64{usualTargetMS}, usualTargetMS)
			source := &RouteSource{Recent: &Recent{TargetMS: usualTargetMS, Flows: []Flow{flow}}}
			source.Saved, source.Window = uint64(1+ms/1000/c.every), Window{Calls: 1, MaxCalls: 99, MaxBytes: 99}
			s.Routes = []Route{{From: "port", To: "customs", Source: source}}
			var kinds []Kind
			for _, f := range doctor.Observe(in.network, s).Findings {
				if f.Kind == SlowCalls || f.Kind == UnansweredRoute {
					kinds = append(kinds, f.Kind)
				}
			}
			if ms > 25_000 && fmt.Sprint(kinds) != c.want {
				t.Errorf("%+v: after %d ms doctor finds %v", c, ms, kinds)
				break
			}
		}
	}
}

func TestALegThatExpiredIsNotSaidToHaveRefused(t *testing.T) {
	for _, reason := range []string{"expired", "refused"} {
		call := &Call{Verdict: "rolled back", Reason: reason, Deal: &Deal{Legs: []Leg{{State: "rolled back"}}}}
		if step := new(farCall).vote(call, 0); step.Name != reason {
			t.Errorf("a leg that %s is shown as %s", reason, step.Name)
		}
	}
}

func TestDealsInDoubtAreShownOnTheRouteOfTheirLegs(t *testing.T) {
	s := &Snapshot{Routes: []Route{
		{From: "customs", To: "port", Destination: &RouteDestination{InDoubt: 1}},
		{From: "port", To: "customs", Source: &RouteSource{Deferred: 1}},
	}}
	for deferred, want := range []string{"port", "customs"} {
		s.Routes[0].Destination.Deferred = uint64(deferred)
		if f := inDoubt(&s.Routes[0]); f.From != want {
			t.Errorf("with %d calls pending at port, the finding is of the route from %s", deferred, f.From)
		}
	}
}

func TestADealInDoubtAtBothEndsIsOneProblem(t *testing.T) {
	v := &visit{}
	v.pending(&Route{From: "customs", To: "port", Destination: &RouteDestination{InDoubt: 1}})
	v.pending(&Route{From: "port", To: "customs", Destination: &RouteDestination{InDoubt: 1, Deferred: 1}})
	if len(v.Findings) != 1 {
		t.Errorf("found %v", v.Findings)
	}
}

func TestADealsTraceNamesTheDocumentThatHoldsALeg(t *testing.T) {
	pair := Pair{From: "bank/a", To: "port/b"}
	trace := Trace{Call: Call{Pair: pair, Deal: &Deal{Legs: []Leg{{Pair: pair, Index: 1}}}}}
	held := []farCall{{stage: farUndecided, end: &PairEnd{Pair: pair, Hold: HoldDocument, HoldDetail: "c0ffee"}}}
	if trace.explainDeal(held); !strings.Contains(trace.WaitsFor, "document c0ffee") {
		t.Errorf("it waits for %s", trace.WaitsFor)
	}
	trace.Call.Verdict = "rolled back"
	if trace.explainDeal(held); trace.Steps[1] != (Step{Name: "vote", Ledger: "port", State: Unknown}) {
		t.Errorf("a leg that never voted shows as %v", trace.Steps[1])
	}
}
