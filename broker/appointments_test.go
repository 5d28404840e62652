package broker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
)

func (f *fixture) appRuns() string {
	runs, err := f.b.View().QueryContract("app", nil)
	f.equal(err, nil)
	return string(runs)
}

// Blocks have ten turns for appointments. The calls of a fall due just before b's own timer.
func TestL6OnePeersPendingCallsDelayNoTimer(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(200)...)
	f.roundTrip()
	f.b.Env.Steps = 40
	f.advance(2 * time.Hour)
	f.b.Do(f.invocation("after 0"))
	f.b.Step()
	if runs := f.appRuns(); !strings.Contains(runs, "@") {
		t.Errorf("the timer has not fired in the next block: %s", runs)
	}
}

func TestL6AppointmentsThatFellDueInAnOutageKeepTheirOrder(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	calls := f.long(2)
	calls[0].Timeout, calls[1].Timeout = 100*time.Second, 200*time.Second
	f.a.Do(calls...)
	f.roundTrip()
	f.b.Do(f.invocation("after 250"), f.invocation("after 40"), f.invocation("after 50"), f.invocation("after 150"))
	f.advance(time.Hour)
	f.b.Step()
	f.equal(strings.ReplaceAll(f.appRuns(), "early:false", ""), "@40 @50 undo1 @150 undo2 @250 ")
}

func TestL6NoCallIsAbandonedBeforeAnEarlierTimerInACrowdedBlock(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(50)...)
	f.roundTrip()
	for range 50 {
		f.b.Do(f.invocation("after 200"))
	}
	f.b.Env.Steps = 40
	f.advance(2 * time.Hour)
	for range 25 {
		f.b.Step()
	}
	runs := f.appRuns()
	timers, _, _ := strings.Cut(runs, "undo")
	f.equal([]int{strings.Count(timers, "@"), strings.Count(runs, "undo")}, []int{50, 50})
}

// The service's limit ends its appointments long before they crowd a block.
func TestL6ASlowServicesPendingCallsDelayNoTimer(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(200)...)
	f.roundTrip()
	f.b.Do(f.invocation("after 4000"))
	f.b.Env.Limits = slices.Repeat([]broker.Limit{broker.Pooled(5, broker.SlowQueued, 4)}, 2)
	f.advance(2 * time.Hour)
	f.b.Step()
	if runs := f.appRuns(); !strings.Contains(runs, "@") || strings.Count(runs, "undo") > 10 {
		t.Errorf("the first block has run %s", runs)
	}
}
