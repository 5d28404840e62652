package offer

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

// offeredEarly returns a stream that has offered two calls early, and that run.
func offeredEarly(t *testing.T) (*stream, *ferryv1.Run) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, MaxRun: 9, Early: true}, 0)
	s.shift = shift{begun: true, held: true}
	t.Cleanup(s.offering.add(s))
	for index := range uint64(2) {
		s.noteIncoming([]*ledgerv1.IncomingCall{{
			Pair: &ferryv1.Pair{From: "bank/echo", To: "port/clerk"},
			Call: &ferryv1.WaitingCall{Index: index + 1, DeadlineUnixMs: time.Now().Add(time.Hour).UnixMilli()},
		}})
	}
	_, runs := reads(t, s, &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{}})
	if len(runs) != 1 || !runs[0].Early || len(runs[0].Offers) != 2 {
		t.Fatalf("the stream offers %v", runs)
	}
	return s, runs[0]
}

// opFor returns what a vote on a run is submitted as.
func opFor(t *testing.T, s *stream, run *ferryv1.Run, index uint64) txn.Op {
	p, ballot := &poll{early: map[int]*earlyBallot{}}, &ferryv1.Ballot{Pair: run.Pair, Round: run.Round}
	ballot.Votes = []*ferryv1.Vote{{Index: index}}
	if failure := s.addBallot(p, s.service, ballot); failure != nil || len(p.ops) != 1 {
		t.Fatalf("the ballot is refused with %v, or makes %v", failure, p.ops)
	}
	if b := p.early[0]; b != nil {
		s.bind(b.run, &p.ops[0])
	}
	for _, own := range p.own {
		s.answered(own.Ballot)
	}
	return p.ops[0]
}

func TestEachBallotOnAnEarlyRunNamesItsCallsInWhateverOrderTheyComeW7(t *testing.T) {
	s, run := offeredEarly(t)
	second, first := opFor(t, s, run, 2), opFor(t, s, run, 1)
	for _, op := range []txn.Op{first, second} {
		if op.Kind != txn.EarlyBallot || op.Index != 1 || op.Round != s.shift.Round(0) {
			t.Errorf("a ballot goes out as %+v", op)
		}
	}
	if first.Digest == second.Digest {
		t.Error("the second ballot does not name the second call")
	}
}

func TestABallotOnAnEarlyRunThatIsForgottenIsVoidAndNotRefusedW7(t *testing.T) {
	s, run := offeredEarly(t)
	clear(s.offering.streams)
	op := opFor(t, s, run, 1)
	if (txn.Baton{Holder: s.shift.Shift}).Admits(txn.ShiftOf(op.Round, 0)) {
		t.Errorf("%+v would count", op)
	}
}

// They would not have been asked to show that they live, and so would be taken out in its place.
func TestNoCopyIsSummonedForACallThatNoBlockHasShownW7(t *testing.T) {
	r, now := besideTheDead(t, 1, true), time.Now()
	r.handOut(r.waiting, now)
	r.waiting.current.early = new(early)
	r.benchIfHung(now.Add(time.Minute))
	if ops := r.ifSilent(now.Add(time.Minute)); len(ops) > 0 || !r.crew.bench.since.IsZero() {
		t.Errorf("the copy is taken out, by %v", ops)
	}
	r.waiting.noteShown(1, r.block)
	if ops := r.ifSilent(now.Add(time.Minute)); len(ops) == 0 {
		t.Error("it stays though a block has shown the call")
	}
}

// The worker would reserve for them twice, and its later votes would count on both.
func TestCallsAreNotOfferedAgainIfTheirBallotLandsWhileTheyAreReadW7(t *testing.T) {
	s, run := offeredEarly(t)
	o := s.pairs[callerOf(run.Pair)]
	e, op := o.early, opFor(t, s, run, 2)
	o.received = 2
	s.review(o)
	_, reading := s.nextRead()
	s.landed(e, op, true)
	inbox := &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Pair: run.Pair, Received: 2}, Through: 2}
	for _, offer := range run.Offers {
		call := &ferryv1.WaitingCall{Index: offer.Index, DeadlineUnixMs: offer.DeadlineUnixMs}
		inbox.Calls = append(inbox.Calls, call)
	}
	runs, err := s.take(&ledgerv1.InboxResponse{Height: streamHeight, Inboxes: []*ledgerv1.Inbox{inbox}}, reading)
	if len(reading) != 1 || len(runs) > 0 || err != nil {
		t.Errorf("a read of %d pairs offers %v, and ends with %v", len(reading), runs, err)
	}
}

// The margin for passing calls follows that time, and no call that a block has shown must wait for its delivery again.
func TestTheWaitForADeliveryIsNotTakenForTheWorkersW4(t *testing.T) {
	s, run := offeredEarly(t)
	o := s.pairs[callerOf(run.Pair)]
	before := s.marginMs(o)
	if s.noteDeadlines(o, 1, contract.Executed, streamTimeMs+9000); s.marginMs(o) != before {
		t.Errorf("the margin goes from %d to %d ms", before, s.marginMs(o))
	}
}
