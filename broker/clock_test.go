package broker_test

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// leaveAhead gives a ledger one block whose clock is eight hours ahead.
func leaveAhead(l *brokertest.Ledger) {
	right := l.Env.Time
	l.Env.Clock = right.Add(8 * time.Hour)
	l.Step()
	l.Env.Clock = right
	l.Step()
}

func (f *fixture) timed(timeout time.Duration, lane uint8, payloads ...string) []txn.Op {
	ops := f.calls(lane, payloads...)
	for i := range ops {
		ops[i].Timeout = timeout
	}
	return ops
}

func TestR24ADestinationThatIsAheadKeepsDeadlinesAndStallLimits(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	leaveAhead(f.b)
	f.stalling = true
	f.a.Do(append(f.timed(10*time.Second, 0, "ok", "stall"), f.timed(time.Hour, 1, "stall")...)...)
	f.b.Receive(f.a)
	decided := func(after int) (counts [2]uint64) {
		for range after {
			f.b.Step()
		}
		return [2]uint64{f.pair(f.b, 0).Inbound, f.pair(f.b, 1).Inbound}
	}
	f.equal(decided(9), [2]uint64{1, 0})
	f.equal(decided(1), [2]uint64{2, 0})
	f.equal(decided(19), [2]uint64{2, 0})
	f.equal(decided(3), [2]uint64{2, 1})
	f.a.Receive(f.b)
	reasons := map[contract.Reason]int{}
	for _, outcome := range f.a.Outcomes() {
		reasons[outcome.Reason]++
	}
	f.equal(reasons, map[contract.Reason]int{contract.Executed: 1, contract.Expired: 1, contract.Stalled: 1})
}

func TestR24ASourceThatIsAheadGivesNoMoreThanTheTimeout(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	leaveAhead(f.a)
	late := f.timed(10*time.Second, 0, "ok")
	f.a.Do(append(late, f.timed(time.Minute, 0, "ok")...)...)
	status := f.a.Lookup("app", late[0].Key)
	f.equal(status.DeadlineUnixMs-status.SavedUnixMs, int64(10_000))
	for range 15 {
		f.b.Step()
	}
	f.roundTrip()
	f.reasons(contract.Expired, contract.Executed)
}

func TestR24AWorkerOfALedgerThatIsAheadIsOfferedCallsAfterARoundEnds(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	leaveAhead(f.b)
	f.a.Do(append(f.jobs(0, 1, 3*time.Second), f.jobs(0, 1, time.Minute)...)...)
	f.b.Receive(f.a)
	for range 4 {
		f.b.Step()
	}
	f.codes(f.b.Do(f.yeses(f.newShift(1), 0, 0)...), event.Done)
	f.a.Receive(f.b)
	f.reasons(contract.Expired, contract.Executed)
}

func TestR24ARoundThatAWrongClockEndedStallsNoLaterCall(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	right := f.b.Env.Time
	f.b.Env.Clock = right.Add(8 * time.Hour)
	f.b.Step()
	f.a.Do(f.jobs(0, 1, time.Minute)...)
	f.b.Receive(f.a)
	f.b.Env.Clock = right
	f.b.Step()

	// The second call outlasts the wrong clock, so the old round would offer it without the first.
	f.a.Do(append(f.jobs(0, 1, time.Minute), f.jobs(0, 1, 24*time.Hour)...)...)
	before, err := f.b.View().Pair(&ferryv1.Pair{From: "a/app", To: "b/worker"})
	f.equal(err, nil)
	f.b.Receive(f.a)
	shift := f.newShift(1)
	votes := f.yeses(shift, 0, 0)
	f.equal(len(votes), 2)
	stale := votes[1]
	stale.Round = shift.Round(before.Round)
	f.codes(f.b.Do(append([]txn.Op{stale}, votes...)...), event.TooLate, event.Done, event.Done)
	f.a.Receive(f.b)
	f.reasons(contract.Expired, contract.Executed, contract.Executed)
}

// The first copy may have reserved for call 4, so the second must not be offered call 3 (P13).
func TestR24ACallThatAWrongClockHidIsNotOfferedAfterALaterOne(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	offered := func() (indices []uint64) {
		for _, vote := range f.yeses(f.shiftOn(0), 0, 0) {
			indices = append(indices, vote.Index)
		}
		return indices
	}
	right := f.b.Env.Time
	f.b.Env.Clock = right.Add(8 * time.Hour)
	f.b.Do(crewOp(txn.Join, 1))
	for _, timeout := range []time.Duration{time.Minute, 24 * time.Hour, time.Minute, 24 * time.Hour} {
		f.a.Do(f.jobs(0, 1, timeout)...)
	}
	f.b.Receive(f.a)
	f.equal(offered(), []uint64{2, 4})

	f.b.Env.Clock = right
	f.b.Step()
	f.codes(f.b.Do(f.yeses(f.shiftOn(0), 0, 0)[0]), event.Done)
	f.b.Do(crewOp(txn.Leave, 1), crewOp(txn.Join, 2))
	f.equal(offered(), []uint64{4})
	f.b.Do(f.yeses(f.shiftOn(0), 0, 0)...)

	f.a.Do(f.jobs(0, 2, time.Minute)...)
	f.b.Receive(f.a)
	f.equal(offered(), []uint64{5, 6})
	f.b.Do(f.yeses(f.shiftOn(0), 0, 0)...)
	f.a.Receive(f.b)
	f.reasons(contract.Expired, contract.Executed, contract.Stalled, contract.Executed, contract.Executed,
		contract.Executed)
}

func TestR24BlockTimeRisesUntilTheClockCatchesUp(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	leaveAhead(f.b)
	f.b.Env.Interval = 32 * time.Second
	for blocks := 0; f.b.Env.Time.After(f.b.Env.Clock); blocks++ {
		before := f.b.Env.Time
		f.b.Step()
		if rise := f.b.Env.Time.Sub(before); rise < 30*time.Second || blocks > 8*3600/2 {
			t.Fatalf("block time rose by %v after %d blocks", rise, blocks)
		}
	}
	f.equal(f.b.Step().Written, []string(nil))
}

// A proposer's clock may be off by a few seconds, and a clock that was behind jumps ahead when it is put right.
func TestR24AClockThatGoesBackAndForthPushesNoLedgerAhead(t *testing.T) {
	const s, m, h = time.Second, time.Minute, time.Hour
	for _, errs := range [][]time.Duration{{-3 * s}, {-31 * s}, {-m}, {-8 * h}, {-2 * m, -m}, {-8 * h, -h, -10 * s}} {
		for _, blocks := range []int{1, 24} {
			f := newFixture(t, brokertest.Terms())
			right := f.b.Env.Time
			for _, wrongBy := range append(errs, 0) {
				for range blocks {
					f.b.Env.Clock = right.Add(wrongBy)
					f.b.Step()
					right = right.Add(f.b.Env.Interval)
					if lead := f.b.Env.Time.Sub(right); lead > 0 {
						t.Fatalf("a clock that was off by %v has put the ledger %v ahead", errs, lead)
					}
				}
			}
			f.equal(f.b.Env.Time.UnixMilli(), right.UnixMilli())
			f.equal(f.b.View().ClockMs(right.UnixMilli()), right.UnixMilli())
		}
	}
}

func TestR24BlockTimeOfALedgerThatIsAheadRisesInLateBlocks(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	leaveAhead(f.b)
	for late, counted := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, time.Minute: 0} {
		before := f.b.Env.Time
		f.b.Env.Clock = f.b.Env.Clock.Add(late)
		f.b.Step()
		f.equal(f.b.Env.Time.Sub(before).Round(10*time.Millisecond),
			((f.b.Env.Interval + counted) * 15 / 16).Round(10*time.Millisecond))
	}
}
