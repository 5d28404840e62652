package broker_test

import (
	"math"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAWatchFindsAPendingCallPastItsDeadlineBehindMoreCallsThanOneLookReads(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(2)...)
	f.roundTrip()
	for range 400 {
		f.a.Do(f.calls(0, many("x", 100)...)...)
		f.roundTrip()
	}
	f.a.Do(f.long(1)...)
	var watch broker.LongWatch
	look := func(after time.Duration) (overdue []uint64, inOrder uint64) {
		route := watch.Look(f.a.View(), f.a.Env.Time.Add(after).UnixMilli())[0]
		for _, call := range route.Overdue {
			overdue = append(overdue, call.Index)
		}
		return overdue, route.InOrder
	}
	for _, c := range []struct {
		after time.Duration
		want  []uint64
	}{{0, nil}, {0, nil}, {2 * time.Hour, []uint64{1}}, {2 * time.Hour, []uint64{1}}, {2 * time.Hour, []uint64{1}}} {
		overdue, inOrder := look(c.after)
		f.equal([]any{overdue, inOrder}, []any{c.want, uint64(1)})
	}
	f.b.Do(f.invocation("end 1"))
	f.roundTrip()
	if overdue, _ := look(2 * time.Hour); len(overdue) > 0 && overdue[0] == 1 {
		t.Error("a call that has ended is still listed")
	}
}

func TestAWatchSaysThatItHasMoreToReadUntilItFindsALaterPendingCallOfABusyPair(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(2)...)
	f.roundTrip()
	f.b.Do(f.invocation("end 1"))
	for range 400 {
		f.a.Do(f.calls(0, many("x", 100)...)...)
		f.roundTrip()
	}
	var watch broker.LongWatch
	look := func(after time.Duration) []any {
		route := watch.Look(f.a.View(), f.a.Env.Time.Add(after).UnixMilli())[0]
		return []any{len(route.Overdue), route.UnreadMs}
	}
	f.equal(look(0), []any{0, int64(math.MaxInt64)})
	f.equal(look(time.Second), []any{0, int64(1000)})
	f.equal(look(2*time.Hour), []any{0, 2 * time.Hour.Milliseconds()})
	f.equal(look(2*time.Hour+time.Second), []any{1, int64(1000)})
}

func TestAWatchAwaitsNoAnswerToACancelThatCameTooLate(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	calls := f.long(2)
	f.a.Do(calls...)
	f.roundTrip()
	cancelling := func() bool { return new(broker.LongWatch).Look(f.a.View(), 0)[0].Cancelling }
	f.b.Do(f.invocation("end 1"))
	f.a.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: calls[0].Key})
	f.equal(cancelling(), true)
	f.roundTrip()
	f.equal([]bool{f.a.View().Owed("b").Pressing > 0, cancelling()}, []bool{true, false})
}
