package broker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// dated makes a call under a key that is dated so far from a's clock.
func (f *fixture) dated(offset time.Duration, payload string) txn.Op {
	op := f.calls(0, payload)[0]
	op.Key = txn.NewDatedKey(f.a.Env.Time.Add(offset))
	return op
}

func withKind(kind txn.Kind, op txn.Op) txn.Op {
	return txn.Op{Kind: kind, Service: op.Service, Key: op.Key}
}

// pass moves both clocks on, and gives a a block in which to forget.
func (f *fixture) pass(d time.Duration) {
	f.a.Env.Time = f.a.Env.Time.Add(d)
	f.b.Env.Time = f.a.Env.Time
	f.a.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: "none"})
}

func TestR7AForgottenKeyNeverRunsAgainAndIsNeverCalledUnsaved(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	barred, unsent, own := f.dated(0, "ok"), f.dated(0, "ok"), f.calls(0, "ok")[0]
	sent := f.dated(0, "ok")
	f.codes(f.a.Do(sent, own, withKind(txn.Withdraw, barred)), event.Saved, event.Saved, event.Done)
	f.roundTrip()
	whole := f.a.Lookup("app", sent.Key)

	f.pass(59 * time.Minute)
	f.codes(f.a.Do(sent, barred), event.Known, event.Barred)
	f.pass(time.Minute)
	// A longer window brings nothing back.
	f.admin(f.a, registry.Change{SetKeyWindowS: limit.KeyWindowS})
	for _, op := range []txn.Op{sent, barred, unsent} {
		f.codes(f.a.Do(op, withKind(txn.Withdraw, op), withKind(txn.Cancel, op)), event.Forgotten, event.Forgotten,
			event.Forgotten)
		f.equal(f.a.View().LookupKey("app", op.Key).Stage, ferryv1.Stage_STAGE_FORGOTTEN)
	}
	f.equal(f.a.Lookup("app", sent.Key).String(), whole.String())
	f.equal(f.a.Lookup("other", sent.Key).Stage, ferryv1.Stage_STAGE_FORGOTTEN)
	f.equal(f.a.Lookup("app", unsent.Key).Stage, ferryv1.Stage_STAGE_FORGOTTEN)

	other, after := own, f.dated(0, "ok")
	other.Body, after.After = []byte("else"), sent.Key
	f.codes(f.a.Do(own, other, after, f.dated(0, "ok")), event.Known, event.Conflict, event.AfterMissing, event.Saved)
	f.roundTrip()
	f.runs(f.b, "run1 run2 run3")
}

func TestR7ADatedKeyIsKeptWhileItsCallIsOpenAndIfItSettledLate(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	slow, quick := f.dated(0, "ok"), f.dated(time.Second, "ok")
	slow.Peer.Ledger = "c"
	f.a.Do(slow, quick)
	f.roundTrip()
	f.pass(2 * time.Hour)
	f.codes(f.a.Do(slow, quick), event.Known, event.Forgotten)
	f.c.Receive(f.a)
	f.a.Receive(f.c)
	f.pass(2 * time.Hour)
	f.codes(f.a.Do(slow), event.Known)
	f.equal(f.a.Lookup("app", slow.Key).Verdict, ferryv1.Verdict_VERDICT_EXECUTED)
}

func TestR7ADateAheadIsRefusedAndCannotRaiseTheHorizon(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	early, far := f.dated(limit.KeyLead, "ok"), f.dated(90*time.Minute, "ok")
	f.codes(f.a.Do(early, far, withKind(txn.Withdraw, far)), event.Saved, event.Postdated, event.Done)
	f.roundTrip()
	f.pass(3 * time.Hour)
	f.codes(f.a.Do(early, far, f.dated(-2*time.Hour, "ok")), event.Forgotten, event.Barred, event.Saved)
	f.equal(f.a.Lookup("app", early.Key).Index, uint64(1))
}

func TestR7StateIsFlatUnderDatedKeys(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetKeyWindowS: 20})
	run := func(rounds int) int {
		for range rounds {
			ops := make([]txn.Op, 1500)
			for i := range ops {
				ops[i] = f.dated(0, "")
				ops[i].Service, ops[i].Peer.Service = "echo", "echo"
			}
			f.a.Do(ops...)
			f.roundTrip()
		}
		return len(f.a.State)
	}
	// Each round adds one link, until the ring is full.
	if young, old := run(15), run(30); old > young+30+3 {
		t.Errorf("the state went from %d records to %d in 45,000 calls", young, old)
	}
}

func TestEverySettledCallIsFoundByKeyAndByIndex(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for round := range 150 {
		f.a.Do(f.calls(0, many(fmt.Sprint("result ", round), 1+round%3)...)...)
		for range round % 5 * 40 {
			f.a.Step()
		}
		f.b.Env.Time = f.a.Env.Time
		f.roundTrip()
	}
	found := 0
	for height, block := range f.a.Blocks {
		for outcome, err := range event.Outcomes(block.Events.Outcomes) {
			f.equal(err, nil)
			byIndex, err := f.a.View().LookupIndex(&ferryv1.Pair{From: "a/app", To: "b/app"}, outcome.Index)
			f.equal([]any{byIndex.SettledHeight, err}, []any{uint64(height + 1), nil})
			status := f.a.Lookup("app", outcome.Key)
			f.equal([]any{status.Index, status.Result, status.SavedHeight},
				[]any{outcome.Index, outcome.Result, outcome.SavedHeight})
			f.equal(status.SettledUnixMs-status.SavedUnixMs, int64(status.SettledHeight-status.SavedHeight)*1000)
			f.equal(status.DeadlineUnixMs-status.SavedUnixMs, txn.DefaultTimeout.Milliseconds())
			found++
		}
	}
	f.equal(found, 300)
}

func TestASessionIsForgottenOnlyWhenUnusedAndThenRunsNothing(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	key := brokertest.Key("gateway")
	start := func() txn.Session { return txn.NewSession([32]byte(key[32:]), f.b.Env.Time) }
	sign := func(session txn.Session, sequence uint64) []byte {
		batch := txn.Batch{
			Session: session, Sequence: sequence, Ops: []txn.Op{{Kind: txn.Cancel, Service: "app", Key: "k"}},
		}
		return batch.Sign(txn.Target{Network: brokertest.Network, Ledger: "b"}, key)
	}
	idle, busy := start(), start()
	f.equal(f.b.Step(sign(idle, 1), sign(busy, 1)).Errors, []error{nil, nil})
	records := len(f.b.State)
	for sequence := uint64(2); sequence < 8; sequence++ {
		f.b.Env.Time = f.b.Env.Time.Add(txn.SessionWindow * 2 / 3)
		f.equal(f.b.Step(sign(busy, sequence)).Errors, []error{nil})
	}
	f.equal(len(f.b.State), records-2)
	for sequence := range uint64(3) {
		f.equal(f.pool().Admit(sign(idle, sequence)).Admission, mempool.Invalid)
		f.unchanged(f.b, sign(idle, sequence), broker.ErrForgottenSession)
	}
	f.unchanged(f.b, sign(busy, 1), broker.ErrOutOfTurn)
	f.equal(f.b.Step(sign(start(), 1)).Errors, []error{nil})
}

func TestR15ASealWhoseLinkIsGoneIsAReplay(t *testing.T) {
	const segments = 2100
	f := newFixture(t, brokertest.Terms())
	for range segments - greeting {
		f.a.Do(f.calls(0, "stall")...)
	}
	f.stalling = true
	f.b.Receive(f.a)
	twin := newFixture(t, brokertest.Terms()).a
	for range segments - greeting {
		twin.Do(f.calls(0, "lost")...)
	}
	for _, l := range []*brokertest.Ledger{f.a, twin} {
		for _, last := range []uint64{1, 1023, 1025, segments - 1024} {
			f.equal(f.pool().Admit(l.Delivery("b", last, last)).Admission, mempool.Duplicate)
			f.equal(errors.Is(f.b.Step(l.Delivery("b", last, last)).Errors[0], route.ErrReplay), true)
		}
	}
	for _, last := range []uint64{1024, 2048, segments - 1023, segments - 1} {
		f.equal(f.pool().Admit(f.a.Delivery("b", last, last)).Admission, mempool.Duplicate)
		f.equal(f.pool().Admit(twin.Delivery("b", last, last)).Admission, mempool.Accepted)
	}
	f.freezes(twin.Delivery("b", 1024, 1024))
}
