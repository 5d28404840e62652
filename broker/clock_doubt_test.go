package broker_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

const year = 365 * 24 * time.Hour

// leap sets a ledger's clock forward, as its engine sees.
func leap(l *brokertest.Ledger, by time.Duration) {
	l.Env.Time, l.Env.Doubt.Leapt = l.Env.Time.Add(by), by
	l.Step()
}

// restart has a ledger start with a later clock.
func restart(l *brokertest.Ledger, later time.Duration) {
	l.Env.Time, l.Env.Doubt.Unseen = l.Env.Time.Add(later), later
	l.Step()
}

func TestL6NoLeapOfTheClockFiresATimer(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.invocation("after 100"))
	leap(f.a, year)
	f.a.Do(f.invocation("after 200"))
	leap(f.a, 50*time.Second)
	for _, fired := range []string{"", "early:false@100", "early:false@100 early:false@200"} {
		f.advance(80 * time.Second)
		f.a.Step()
		f.runs(f.a, fired)
	}
}

func TestL6ATimerThatFellDueInAnOutageFiresAfterIt(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.invocation("after 100"))
	restart(f.a, time.Hour)
	f.runs(f.a, "early:false@100")
}

func TestR7AKeyHasItsWindowWhateverTheClockSays(t *testing.T) {
	for _, jump := range []func(*brokertest.Ledger, time.Duration){leap, restart} {
		f := newFixture(t, brokertest.Terms())
		for range 2 {
			sent := f.dated(0, "ok")
			f.a.Do(sent)
			f.roundTrip()
			jump(f.a, year)
			f.pass(59 * time.Minute)
			f.codes(f.a.Do(sent), event.Known)
			f.pass(time.Minute)
			f.codes(f.a.Do(sent), event.Forgotten)
		}
	}
}

func TestL6AStartWithAWrongClockFiresNoTimer(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.invocation("after 100"))
	right := f.a.Env.Time
	restart(f.a, year)
	f.a.Env.Clock = right
	f.a.Step()
	var wrong error
	if f.a.View().AlarmMs() == 0 {
		wrong = errors.New("a timer of 100 s has fired after 2")
	}
	openbug.Shows(t, "A ledger that starts with its clock ahead fires timers early", wrong)
}

func TestA5NoUploadIsSweptOnADayThatNobodySawPass(t *testing.T) {
	for _, jump := range []func(*brokertest.Ledger, time.Duration){leap, restart} {
		o := newOffices(t, nil)
		o.expect(o.port, txn.Op{Kind: txn.Document, Action: txn.Enrol, Service: broker.Echo}, event.Done)
		jump(o.port, year)
		o.expect(o.port, onDocument(txn.Sweep, broker.Echo, scan), event.InUse)
		o.port.Env.Time = o.port.Env.Time.Add(24 * time.Hour)
		o.expect(o.port, onDocument(txn.Sweep, broker.Echo, scan), event.Done)
	}
}
