package broker_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

// ofDatedKeys counts the keys that are dated keys' records, or their seconds'.
func ofDatedKeys(keys []string) int {
	return len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key[0] != kv.GroupTag }))
}

func (f *fixture) datedRecords() int { return ofDatedKeys(slices.Collect(maps.Keys(f.a.State))) }

func TestR7TheKeysOfOneSecondAreForgottenInOneWrite(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	var ops []txn.Op
	for range 500 {
		ops = append(ops, f.dated(0, "ok"))
	}
	f.a.Do(append(ops, withKind(txn.Withdraw, f.dated(0, "ok")))...)
	f.roundTrip()
	remembered := maps.Clone(f.a.State)
	f.pass(time.Hour)
	f.equal(ofDatedKeys(f.a.Blocks[len(f.a.Blocks)-1].Written), 1)
	f.equal(f.datedRecords(), 0)

	// A store may drop the records later than their head, and no answer may depend on when.
	for key, value := range remembered {
		if key[0] == kv.GroupTag && !kv.GroupHead([]byte(key)) {
			f.a.State[key] = value
		}
	}
	f.codes(f.a.Do(ops[0], withKind(txn.Cancel, ops[1])), event.Forgotten, event.Forgotten)
}

func TestR7EachKeyOfASecondHasItsWholeWindow(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	first, later := f.dated(0, "ok"), f.dated(0, "ok")
	f.a.Do(first)
	f.roundTrip()
	f.pass(time.Minute)
	f.a.Do(later)
	f.roundTrip()
	f.pass(time.Hour - 30*time.Second)
	f.codes(f.a.Do(later), event.Known)
	f.pass(30 * time.Second)
	f.codes(f.a.Do(first, later), event.Forgotten, event.Forgotten)
	f.equal(f.datedRecords(), 0)
}

func TestR7AnOpenCallKeepsNoKeyButItsOwn(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	open, settled := f.dated(0, "ok"), f.dated(0, "ok")
	open.Peer.Ledger = "c"
	f.a.Do(open, settled)
	f.roundTrip()
	f.pass(2 * time.Hour)
	f.codes(f.a.Do(open, settled), event.Known, event.Forgotten)
}

// No record counts the keys that were saved under rules 2, so none of their seconds may go as one.
func TestR7KeysFromBeforeALiftOutliveThoseThatShareTheirSecond(t *testing.T) {
	f := &fixture{T: t}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a"},
		brokertest.Spec{Name: "b"}, brokertest.Spec{Name: "c"})
	f.a, f.b, f.c = ledgers[0], ledgers[1], ledgers[2]
	echo := func(offset time.Duration) txn.Op {
		op := f.dated(offset, "ok")
		op.Service, op.Peer.Service = "echo", "echo"
		return op
	}
	open := echo(time.Minute)
	beside := open
	open.Peer.Ledger, beside.Key = "c", strings.ToLower(open.Key)
	f.a.Age(nil)
	f.codes(f.a.Do(open), event.Saved)
	f.codes(f.a.Do(beside), event.Saved)
	f.roundTrip()
	f.pass(time.Minute)
	grouped := []txn.Op{echo(0), echo(0), echo(0)}
	f.a.Do(grouped...)
	f.roundTrip()
	f.pass(2 * time.Hour)
	f.equal(ofDatedKeys(f.a.Blocks[len(f.a.Blocks)-1].Written), 2)
	f.codes(f.a.Do(open, beside, grouped[0]), event.Known, event.Forgotten, event.Forgotten)
}

// The open call keeps the second from going as one, so the invocation's record goes before the bar.
func TestL5AWithdrawalNeverDeniesAnInvocationThatItHasForgotten(t *testing.T) {
	for _, rules := range []uint32{7, broker.NewestRules} {
		f := &fixture{T: t}
		services := map[string]contract.Contract{
			"app": {Invoke: func(contract.Context, contract.Invocation) error { return nil }},
		}
		both := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services, Rules: rules},
			brokertest.Spec{Name: "b"})
		f.a, f.b = both[0], both[1]
		paid, unpaid := withKind(txn.Invoke, f.dated(0, "")), withKind(txn.Withdraw, f.dated(0, ""))
		f.codes(f.a.Do(f.dated(0, "open"), paid), event.Saved, event.Done)
		height := f.a.Env.Height
		f.pass(30 * time.Minute)
		f.codes(f.a.Do(withKind(txn.Withdraw, paid), unpaid), event.Done, event.Done)
		f.pass(45 * time.Minute)
		stage := ferryv1.Stage_STAGE_WITHDRAWN
		if rules == 7 {
			stage, height = ferryv1.Stage_STAGE_FORGOTTEN, 0
		}
		ofPaid, ofUnpaid := f.a.Lookup("app", paid.Key), f.a.Lookup("app", unpaid.Key)
		f.equal([]any{ofPaid.Stage, ofPaid.InvokedHeight, ofUnpaid.Stage, ofUnpaid.InvokedHeight},
			[]any{stage, height, stage, uint64(0)})
	}
}
