package handlers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
)

var timedServices = &registry.Registry{
	Services: []registry.Service{{Name: "echo", Contract: registry.Echo}, {Name: "one"}, {Name: "two"}},
}

// timed is the handlers of a ledger with blocks of a second.
type timed struct {
	*testing.T
	*Watcher
}

func newTimed(t *testing.T) timed {
	return timed{t, &Watcher{share: 500 * time.Millisecond, timings: map[broker.Work]*timing{}}}
}

func (h timed) ran(height uint64, service, handler string, runs int, each time.Duration) {
	h.run = broker.Run{Height: height, Service: service, Handler: handler}
	for range runs {
		h.charge(each)
	}
}

func limitsOf(runs []uint64) []broker.Limit {
	limits := make([]broker.Limit, 2*len(timedServices.Services))
	for i, most := range runs {
		limits[i].Runs = uint32(most)
	}
	return limits
}

func (h timed) expect(height uint64, why string, runs ...uint64) {
	h.Helper()
	got, want := h.limits(timedServices, height), limitsOf(runs)
	if !slices.EqualFunc(got, want, func(a, b broker.Limit) bool { return a.Runs == b.Runs }) {
		h.Errorf("%s: the limits are %v, want %v", why, got, want)
	}
}

func (h timed) blames(height uint64, limits []uint64, want ...string) {
	h.Helper()
	if got := h.overrun(timedServices, height, limitsOf(limits), 750*time.Millisecond, 0); !slices.Equal(got, want) {
		h.Errorf("block %d is overrun by %v, want %v", height, got, want)
	}
}

func TestR9ServicesThatWereNeverTimedLeaveAProposalRoomForASlowOne(t *testing.T) {
	h, many := newTimed(t), new(registry.Registry)
	for i := range 100_000 {
		many.Services = append(many.Services, registry.Service{Name: fmt.Sprintf("s%06d", i)})
	}
	h.ran(1, "s099999", "Execute", 64, 10*time.Millisecond)
	h.sendsOverran = 2
	limits := h.limits(many, 1)
	if got := limits[99_999].Runs; got != 50 {
		t.Errorf("the slow service may run %d times", got)
	}
	if set := slices.DeleteFunc(limits, func(l broker.Limit) bool { return l.Runs == 0 }); len(set) != mostUntimed+1 {
		t.Errorf("there are %d limits", len(set))
	}
}

// R9
func TestLimitsFollowTheTimeThatHandlersTook(t *testing.T) {
	h := newTimed(t)
	h.expect(0, "nothing has run", 0, trialRuns, trialRuns)
	h.ran(1, "one", "Execute", 64, 10*time.Millisecond)
	h.ran(1, "two", "Execute", 64, time.Microsecond)
	h.expect(1, "one is slow", 0, 50, 0)
	h.ran(2, "two", "Execute", 64, 10*time.Millisecond-time.Microsecond)
	h.expect(2, "both are slow", 0, 25, 50)
	h.expect(9, "both have been idle", 0, 50, 100)
	for height := uint64(10); height < 20; height++ {
		h.ran(height, "one", "Execute", 100, time.Microsecond)
	}
	h.expect(19, "one has become quick", 0, 0, 100)
}

// R9
func TestASendIsLimitedOnlyWhenManyRunsAreSlow(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Send", 1, 100*time.Millisecond)
	h.expect(1, "one run was descheduled", 0, trialRuns, trialRuns)
	h.ran(2, "two", "Send", provingRuns, 10*time.Millisecond)
	h.expect(2, "a few were", 0, trialRuns, trialRuns)
	h.ran(2, "two", "Send", provingRuns, 10*time.Millisecond)
	h.expect(2, "two is slow", 0, trialRuns, trialRuns, 0, 0, 25)
}

// R9
func TestAPauseInABusyBlockDoesNotLimitAQuickSend(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Send", 3000, time.Microsecond)
	h.ran(1, "one", "Send", 50, 4*slowRun)
	h.ran(1, "one", "Send", 2, 300*time.Millisecond)
	if got := h.allow(1, broker.Work{Service: "one", Send: true}); got != broker.Unlimited {
		t.Errorf("the allowance is %v", got)
	}
	h.expect(1, "two runs were descheduled", 0, trialRuns, trialRuns)
}

// R9
func TestAnOverrunNamesTheServiceAndSetsItsLimit(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Execute", 5000, time.Microsecond)
	h.ran(1, "two", "Execute", 5000, time.Microsecond)
	h.ran(1, "two", "Execute", 1, time.Millisecond)
	h.ran(1, "one", "Execute", 50, 10*time.Millisecond)
	h.blames(1, nil)
	h.ran(1, "one", "Execute", 30, 10*time.Millisecond)
	h.blames(1, []uint64{0, 100})
	h.blames(1, nil, "one")
	h.expect(0, "one has overrun", 0, 50, 0)

	// A run that has not returned counts too, unless the limit could be no lower.
	h.run, h.looks = broker.Run{Height: 2, Service: "two", Handler: "Execute"}, 8
	h.blames(2, []uint64{0, 50, 1})
	h.blames(2, []uint64{0, 50, 0}, "two")
	h.expect(1, "two's run is long", 0, 25, 1)
}

func TestTheCallsThatALargeBlockDecodesItselfDoNotOverrunIt(t *testing.T) {
	h := newTimed(t)
	for range 8000 {
		h.ran(1, "one", "Execute", 1, 100*time.Microsecond)
		h.ran(1, "one", "Execute", 4, 5*time.Microsecond)
	}
	h.blames(1, nil)
	h.ran(1, "one", "Execute", 25000, 100*time.Microsecond)
	h.blames(1, nil, "one")
}

func TestPausesOfAStarvedMachineOverrunNoBlock(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Execute", 5000, time.Microsecond)
	h.ran(1, "one", "Execute", 10, 100*time.Millisecond)
	unlimited, tolerated := []broker.Limit{{}, {}, {}}, 750*time.Millisecond
	if got := h.overrun(timedServices, 1, unlimited, tolerated, 4*time.Second); got != nil {
		t.Errorf("%v is blamed for a quarter of the block's time", got)
	}
	if got := h.overrun(timedServices, 1, unlimited, tolerated, 1500*time.Millisecond); len(got) != 1 {
		t.Errorf("%v are blamed, though one took two thirds of the block's time", got)
	}
}

func TestPausesOverrunNoQuickSend(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Send", 3000, time.Microsecond)
	h.ran(1, "one", "Send", 3, 300*time.Millisecond)
	h.blames(1, nil)
	h.looks = 1
	h.blames(1, nil)
	h.expect(1, "three runs were descheduled", 0, trialRuns, trialRuns)
	h.looks = warnAfterLooks
	h.blames(1, nil, "one")

	h.looks = 0
	h.ran(2, "two", "Send", provingRuns, 100*time.Millisecond)
	h.blames(2, nil, "two")
}

// R9. On CometBFT a node may give up a trial for another block before it has found the overrun itself.
func TestOneBlockOfSlowRunsOutweighsAQuickPast(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Execute", 5000, time.Microsecond)
	h.ran(2, "one", "Execute", 6, 50*time.Millisecond)
	h.expect(2, "one has turned slow", 0, 10, trialRuns)
}

// R9
func TestASlowSendWithOneCallInEachBlockIsLimited(t *testing.T) {
	h, send := newTimed(t), broker.Work{Service: "one", Send: true}
	for height := range uint64(provingRuns) {
		if got := h.allow(height, send); got != broker.Unlimited {
			t.Fatalf("after %d runs the allowance is %v", height, got)
		}
		h.ran(height+1, "one", "Send", 1, 125*time.Millisecond)
		h.ran(height+1, "two", "Send", 100, time.Microsecond)
		h.ran(height+1, "two", "Send", 1, 125*time.Millisecond)
	}
	h.expect(provingRuns, "one is always slow, and two is paused in each block", 0, trialRuns, trialRuns, 0, 2)
}

// R9
func TestSlowServicesShareAPool(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Execute", 2, 400*time.Millisecond)
	h.ran(1, "one", "Send", 20, 25*time.Millisecond)
	want := []broker.Limit{
		{}, broker.Pooled(1, broker.SlowQueued, 1), broker.Pooled(trialRuns, broker.Untimed, trialRuns),
		{}, broker.Pooled(10, broker.SlowSends, 10), {},
	}
	if got := h.limits(timedServices, 1); !slices.Equal(got, want) {
		t.Errorf("the limits are %v, want %v", got, want)
	}
	h.ran(2, "one", "Execute", 2, 400*time.Millisecond)
	if got := h.overrun(timedServices, 2, want, 750*time.Millisecond, 0); got != nil {
		t.Errorf("%v is blamed, though its limit could be no lower", got)
	}
}

// R9
func TestASlowSendThatHasRestedGetsARunBesideAFlood(t *testing.T) {
	h := newTimed(t)
	quiet := broker.Work{Service: "two", Send: true}
	h.ran(1, "one", "Send", 20, 25*time.Millisecond)
	h.ran(1, "two", "Send", 20, 25*time.Millisecond)
	for i, want := range []broker.Allowance{broker.Spent, broker.Spent, broker.Limited} {
		height := uint64(2 + i)
		h.ran(height, "one", "Send", 10, 25*time.Millisecond)
		if got := h.allow(height, quiet); got != want {
			t.Errorf("in block %d its allowance is %v, want %v", height, got, want)
		}
	}
	untimed := broker.Pooled(trialRuns, broker.Untimed, trialRuns)
	want := []broker.Limit{
		{}, untimed, untimed, {}, broker.Pooled(10, broker.SlowSends, 10), broker.Pooled(10, broker.RestedSends, 10),
	}
	if got := h.limits(timedServices, 4); !slices.Equal(got, want) {
		t.Errorf("the limits are %v, want %v", got, want)
	}

	h.ran(4, "two", "Send", 1, 25*time.Millisecond)
	if got := h.allow(4, quiet); got != broker.Spent {
		t.Errorf("after its run the allowance is %v", got)
	}
	h.ran(9, "one", "Send", 11, 25*time.Millisecond)
	if got := h.allow(9, quiet); got != broker.Spent {
		t.Errorf("in a block that is overdrawn already the allowance is %v", got)
	}
}
