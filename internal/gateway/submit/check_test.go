package submit

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAnOperationThatTheLedgerWouldRejectJoinsNoBatch(t *testing.T) {
	stray := Entry{Op: txn.Op{
		Kind: txn.EarlyBallot, Service: "rogue", Peer: contract.Address{Ledger: "b", Service: "s"}, Index: 1,
		Votes: []txn.Cast{{Index: 101, Answer: txn.Accepts}},
	}}
	s := newSubmitter(nil, Limits{Calls: 64, Bytes: 1 << 30})
	refused := s.Add(NewMailbox(new(Usage)), 0, append(sends("a", 2, 10), stray))
	if held := len(s.queue.holding.ops); refused != 1 || held != 2 {
		t.Errorf("%d operations were refused, and %d are in the batch", refused, held)
	}
}
