package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

func allCalls(p *Plan) (calls []Call) {
	for ledger := range p.Ledgers {
		calls = append(calls, p.Calls(ledger)...)
	}
	return calls
}

// expect checks a Poisson count against its mean, to four standard deviations.
func expect(t *testing.T, what string, calls []Call, mean float64, match func(Call) bool) {
	t.Helper()
	count := 0.0
	for _, call := range calls {
		if match(call) {
			count++
		}
	}
	if math.Abs(count-mean) > 4*math.Sqrt(mean) {
		t.Errorf("%s: %v calls, want about %v", what, count, mean)
	}
}

func TestPeakSpreadsDistinctPairsEvenly(t *testing.T) {
	s, err := Read("../../scenarios/peak.toml")
	if err != nil {
		t.Fatal(err)
	}
	plan := NewPlan(s)
	pairs := map[Pair]bool{}
	for _, pair := range plan.Pairs {
		pairs[pair] = true
	}
	if len(pairs) != 200_001 {
		t.Errorf("%d distinct pairs", len(pairs))
	}
	routes, from, to := map[Route]bool{}, map[int]int{}, map[int]int{}
	for _, route := range plan.ClassFlows[1].Routes {
		routes[route] = true
		from[route.From]++
		to[route.To]++
	}
	for _, route := range plan.ClassFlows[1].Routes {
		if from[route.From] != 4 || to[route.To] < 3 || to[route.To] > 4 {
			t.Fatalf("64 routes from 16 ledgers to 20 are spread as %v and %v", from, to)
		}
	}
	if len(routes) != 64 || len(plan.ClassFlows[0].Routes) != 3540 {
		t.Errorf("%d and %d routes", len(routes), len(plan.ClassFlows[0].Routes))
	}
}

func TestCallsFollowRatesAndShares(t *testing.T) {
	plan := NewPlan(parse(t, small+`
bursts = [ { route = "pay", at_s = 12, for_s = 2, extra_rps = 3000 } ]
popularity = { zipf_s = 1.0, zipf_q = 0 }
app = { refuse = 0.1, stalls = [ { share = 0.01, for_s = [1, 2] } ] }
timeouts = [ { share = 0.5, s = [100, 100] }, { share = 0.5, t = [1, 1] } ]
hot = [ { name = "gate", from = "port/0", to = "port/1", pairs = 2, rps_each = 500, window_s = [5, 15], stalls = [ { at_s = 7, for_s = inf } ] } ]`))
	calls, hot := allCalls(plan), uint32(plan.HotFlows[0].First)
	expect(t, "all", calls, plan.ExpectedCalls(), func(Call) bool { return true })
	expect(t, "ramp", calls, 2500, func(c Call) bool { return c.At < 5*time.Second })
	expect(t, "pay", calls, 7500+6000, func(c Call) bool { return c.Pair >= 500 && c.Pair < hot })
	expect(t, "hot", calls, 10_000, func(c Call) bool { return c.Pair >= hot })
	expect(t, "first rank", calls, 22_500/6.793, func(c Call) bool { return c.Pair == 0 })
	expect(t, "tenth rank", calls, 2250/6.793, func(c Call) bool { return c.Pair == 9 })
	expect(t, "refused", calls, 4600, func(c Call) bool { return c.Behaviour == Refuse })
	expect(t, "stalled", calls, 360, func(c Call) bool { return c.StallMS >= 1000 && c.StallMS <= 2000 })
	expect(t, "slowest floor", calls, 5000, func(c Call) bool { return c.Pair >= hot && c.TimeoutMS == 3*(300+100) })
	stalled := slices.DeleteFunc(calls, func(c Call) bool { return c.Pair < hot || c.StallMS == 0 })
	if len(stalled) != 1 || stalled[0].Pair != hot || stalled[0].StallMS != StallForever ||
		stalled[0].At.Round(time.Second) != 7*time.Second {
		t.Errorf("the hot stalls are %+v", stalled)
	}
}

func TestSeedDecidesEveryDraw(t *testing.T) {
	first := allCalls(NewPlan(parse(t, small)))
	if !slices.Equal(first, allCalls(NewPlan(parse(t, small)))) {
		t.Error("one seed drew two loads")
	}
	if slices.Equal(first, allCalls(NewPlan(parse(t, strings.Replace(small, "seed = 3", "seed = 4", 1))))) {
		t.Error("two seeds drew one load")
	}
}

func TestReshuffleMovesTheBusiestPairAndKeepsTheRate(t *testing.T) {
	calls := allCalls(NewPlan(parse(t, small+"popularity = { zipf_s = 1.0, zipf_q = 0, reshuffle_s = 10 }")))
	later := make([]int, 600)
	for _, call := range calls {
		if call.At >= 10*time.Second {
			later[call.Pair]++
		}
	}
	busiest := uint32(slices.Index(later, slices.Max(later)))
	if busiest == 0 {
		t.Error("the first pair is still the busiest")
	}
	expect(t, "busiest", calls, 15_000/6.793, func(c Call) bool { return c.Pair == busiest && c.At >= 10*time.Second })
	expect(t, "all", calls, 20_000, func(c Call) bool { return c.At >= 10*time.Second })
}

func TestPairsTakeServicesBeforeLanes(t *testing.T) {
	plan := NewPlan(parse(t, small+`hot = [
  { name = "spread", from = "port/0", to = "port/1", pairs = 3, rps_each = 1 },
  { name = "lanes",  from = "port/0", to = "port/1", pairs = 3, rps_each = 1, services = 1 },
]`))
	for i, want := range []string{"h0-2 0", "h1-0 2"} {
		last := plan.Pairs[plan.HotFlows[i].First+2]
		if got := fmt.Sprint(plan.Services[last.FromService].Name, " ", last.Lane); got != want {
			t.Errorf("the third pair of %s has service and lane %s, want %s", plan.HotFlows[i].Name, got, want)
		}
	}
}
