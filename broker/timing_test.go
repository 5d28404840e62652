package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
)

func TestABlockGivesThePeersTimeOnlyIfItHoldsForAllItsOutcomes(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	decide := func() brokertest.Block {
		f.a.Do(f.calls(0, "ok")...)
		return f.b.Step(f.a.Pending(f.b)...)
	}
	decided := decide()
	f.equal(decided.Timing.GetFresh(), []string{"a"})
	f.equal(f.a.Step(f.b.Pending(f.a)...).Timing.GetAnsweredUnixMs(), map[string]int64{"b": decided.TimeMs})

	decide()
	decide()
	f.equal(f.a.Step(f.b.Pending(f.a)...).Timing.GetAnsweredUnixMs(), map[string]int64{"b": 0})
}
