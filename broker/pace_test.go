package broker_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestAPaceIsPlannedWithinItsBoundsAndAdoptedAtItsHeight(t *testing.T) {
	l := newFixture(t, brokertest.Terms()).a
	plan := func(ahead uint64, pace registry.Pace, refusal string) {
		t.Helper()
		got := l.Admin(registry.Change{SetPace: &registry.PacePlan{Height: l.Env.Height + ahead, Pace: pace}})
		if (got.Code == event.Done) != (refusal == "") || !strings.Contains(got.Detail, refusal) {
			t.Fatalf("a plan of %v is answered with %+v", pace, got)
		}
	}
	quick := registry.Pace{BlockMS: 50}
	plan(9, quick, "only a CometBFT ledger")
	l.Env.FollowsPace = true
	plan(1, quick, "is past")
	plan(9, registry.Pace{BlockMS: -1}, "block_ms must be")
	plan(9, registry.Pace{BlockMS: registry.MostBlockMS + 1}, "block_ms must be")
	plan(9, registry.Pace{BlockSteps: l.Env.Steps - 1}, "only rises")
	plan(9, registry.Pace{BlockBytes: registry.MostBlockBytes + 1}, "at most")

	plan(9, quick, "")
	if plan(0, registry.Pace{}, ""); l.View().Registry().PacePlan != nil {
		t.Error("a plan that changes nothing has not called off the last")
	}
	plan(3, quick, "")
	for _, want := range []registry.Pace{{}, {BlockMS: 50, BlockSteps: l.Env.Steps, BlockBytes: l.Env.Bytes}} {
		if l.Step(); l.View().Registry().Pace != want {
			t.Errorf("block %d has %v, want %v", l.Env.Height, l.View().Registry().Pace, want)
		}
	}
}
