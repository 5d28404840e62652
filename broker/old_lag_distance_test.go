package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
)

func TestR8PairsWhoseAnswersOnlyTakeLongerAreSoonLetGo(t *testing.T) {
	const rate = 200
	for _, c := range []struct{ lanes, delay, within int }{{200, 9, 10}, {256, 9, 10}, {100, 5, 12}, {1, 4, 12}} {
		f := unacquainted(t, brokertest.Terms())
		var receipts [][][]byte
		risen, refused := 10+2*c.delay, 0
		for second := range risen + 40 {
			f.b.Receive(f.a)
			receipts = append(receipts, f.b.Pending(f.a))
			// From the tenth second on, receipts take half a second longer in each.
			delay := (min(max(second, 10), risen) - 10) / 2
			calls := f.echoes(rate)
			for i := range calls {
				calls[i].Lane = uint8((second*rate + i) % c.lanes)
			}
			results := f.a.Step(append(receipts[second-delay], f.a.Sign("gateway", calls...))...).Results
			if second >= risen+c.within {
				refused += rate - saved(results)
			}
		}
		if refused > 0 {
			t.Errorf("on %d lanes, %d calls were refused over %d s after the delay had settled at %d s", c.lanes,
				refused, c.within, c.delay)
		}
	}
}

func TestR8APeerThatLosesCapacityIsNotTakenToBeFarAway(t *testing.T) {
	for name, capacity := range map[string]func(second int) int{
		"at once":   func(int) int { return peerSteps / 10 },
		"by little": func(second int) int { return max(30, peerSteps-3*second) },
	} {
		f := slowPeer(t)
		for second := range 170 {
			if second >= 40 {
				f.b.Env.Steps = capacity(second - 40)
			}
			before := len(f.a.Outcomes())
			f.second(true, f.echoes(2*peerSteps))
			for _, outcome := range f.a.Outcomes()[before:] {
				if second > 130 && outcome.AgeMs > 8000 {
					t.Fatalf("having lost capacity %s, b answered a call after %d ms", name, outcome.AgeMs)
				}
			}
		}
	}
}
