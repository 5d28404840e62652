package broker_test

import (
	"strings"
	"testing"
	"time"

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
