package broker_test

import (
	"errors"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// pendingAtAClosedFence has a worker defer a call and close fence 1. It returns the call's completion under that.
func pendingAtAClosedFence(o offices) txn.Op {
	long := attaching("k", "customs/worker")
	long.Long = true
	o.port.Do(long)
	o.exchange()
	op := txn.Op{Kind: txn.Vote, Service: broker.Worker, Peer: txn.AddressOf("port/echo"), Index: 1, Accept: true}
	vote := op
	vote.Round, vote.Long = txn.Shift(1<<32).Round(0), true
	o.customs.Do(vote, txn.Op{Kind: txn.Withdraw, Service: broker.Worker, Key: txn.FenceKey(1)})
	op.Kind, op.Key, op.Body = txn.Complete, txn.FenceKey(1), []byte("lost")
	return op
}

func TestL3ACompletionCountsOnlyUntilItsFenceIsClosed(t *testing.T) {
	o := newOffices(t, nil)
	complete := pendingAtAClosedFence(o)
	o.expect(o.customs, complete, event.Barred)
	complete.Key, complete.Body = txn.FenceKey(2), []byte("kept")
	o.expect(o.customs, complete, event.Done)
	o.exchange()
	o.expectOutcome("k", contract.Executed, "kept")
}

func TestRules7TakeNoCompletionWithAFence(t *testing.T) {
	o := newOfficesUnder(t, broker.OldestRules, nil, nil)
	complete := pendingAtAClosedFence(o)
	if err := o.customs.Step(o.customs.Sign("gateway", complete)).Errors[0]; !errors.Is(err, txn.ErrLaterRules) {
		t.Fatalf("the ledger answers %v", err)
	}
	o.customs.Attaches, complete.Key = !o.customs.Attaches, "" // That is another session, and what a gateway sends.
	var wrong error
	if o.customs.Do(complete)[0].Code == event.Done {
		wrong = errors.New("the completion counts after its fence was closed")
	}
	openbug.Shows(t, "Under rules 7, a completion that is held up through a PostgreSQL restore can still count", wrong)
}
