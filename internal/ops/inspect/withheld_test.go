package inspect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
)

func TestDoctorAndTraceNameWithheldCalls(t *testing.T) {
	pair := Pair{From: "a/x", To: "b/y"}
	network := &netfile.Network{Ledgers: []netfile.Ledger{{Name: "a", EmptyBlocks: new(false)}, {Name: "b"}}}
	for name, c := range map[string]struct{ frozen, unreachable, next string }{
		"suspended":             {"", "", "peer resume a b"},
		"suspended and retired": {"", retired, "settle with it"},
		"frozen":                {"fork", "", "thawed"},
		"gone":                  {gone, "", "settlement draft a b"},
	} {
		look := func(second int64) *Snapshot {
			source := &RouteSource{
				Saved: 5, Settled: 2, Suspended: c.frozen == "",
				Recent: &Recent{Unanswered: []Unanswered{{Pair: pair, Index: 3, Calls: 3}}},
			}
			s := &Snapshot{
				Taken:   time.Unix(second, 0),
				Ledgers: []Ledger{{Name: "a", Own: true}, {Name: "b", Unreachable: c.unreachable}},
				Routes: []Route{
					{From: "a", To: "b", Source: source},
					{From: "b", To: "a", Destination: &RouteDestination{Frozen: c.frozen}},
				},
			}
			s.dropRetired()
			return s
		}
		var doctor Doctor
		doctor.Observe(network, look(1))
		if found := doctor.Observe(network, look(60)).Findings; !slices.ContainsFunc(found, func(f Finding) bool {
			return f.Kind == WithheldCalls && strings.Contains(f.Next, c.next) &&
				strings.HasSuffix(f.Problem, ": 3; a/x -> b/y has no receipt from index 3 on")
		}) {
			t.Errorf("%s: found %+v", name, found)
		}
		trace := Trace{Call: Call{Pair: pair, Index: 3}, Steps: stepsOf(&Call{Pair: pair})}
		end := &PairEnd{Outbound: 5, Received: 2, Callback: 2, Unsealed: 3, Withheld: 3}
		if trace.explain(&PairStatus{Source: end}, look(60), farUnknown); !strings.Contains(trace.Next, c.next) {
			t.Errorf("%s: the trace waits for %s; %s", name, trace.WaitsFor, trace.Next)
		}
	}
}
