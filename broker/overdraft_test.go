package broker_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// smallSettled counts the outcomes of small calls that the source has once it has heard from b.
func (f *fixture) smallSettled(source *brokertest.Ledger) (count int) {
	source.Receive(f.b)
	for _, outcome := range source.Outcomes() {
		if string(outcome.Result) == "ok" {
			count++
		}
	}
	return count
}

func TestR9LargeResultsLeaveOthersTheirShareOfTheBlock(t *testing.T) {
	for _, other := range []string{"route", "pair"} {
		t.Run(other, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			small := map[string]*brokertest.Ledger{"route": f.c, "pair": f.a}[other]
			f.a.Do(f.calls(0, many("large", 100)...)...)
			small.Do(f.calls(1, many("ok", 40)...)...)
			f.b.Env.Steps, f.b.Env.Bytes = 200, 20_000
			f.b.Receive(f.a, f.c)
			f.equal(f.smallSettled(small), 40)
		})
	}
}

func TestR9LargeResultsAloneHaveTheWholeBlock(t *testing.T) {
	var decided []int
	for _, rules := range []uint32{4, 5} {
		f := newFixtureUnder(t, brokertest.Terms(), rules)
		f.a.Do(slices.Concat(f.calls(0, many("large", 50)...), f.calls(1, many("large", 50)...))...)
		f.b.Env.Steps, f.b.Env.Bytes = 200, 20_000
		decided = append(decided, f.b.Receive(f.a).Stats.Decided+f.b.Step().Stats.Decided)
	}
	if decided[1] != decided[0] {
		t.Fatalf("two blocks decide %d calls, and %d under rules 4", decided[1], decided[0])
	}
}

func TestR9ARouteWhoseOneResultFillsABlockMakesUpForItInTheNext(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, many("large", 20)...)...)
	f.c.Do(f.calls(0, many("ok", 10)...)...)
	f.b.Env.Steps, f.b.Env.Bytes = 100, 1000
	f.b.Receive(f.a, f.c)
	f.b.Step()
	f.equal(f.smallSettled(f.c), 10)
}

func TestR9HeldPairsThatMoveAgainLeaveBytesForOthers(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	var ops []txn.Op
	for lane := range uint8(50) {
		ops = append(ops, f.calls(lane, "stall")...)
	}
	f.stalling = true
	f.a.Do(ops...)
	f.b.Receive(f.a)
	f.c.Do(f.calls(0, many("ok", 5)...)...)
	f.stalling, f.b.Env.Bytes = false, 400
	f.b.Receive(f.c)
	f.equal(f.smallSettled(f.c), 5)
}
