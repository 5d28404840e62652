package offer

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAStreamThatEndsStartsNoLimitForARunOfSeveralCallsW6(t *testing.T) {
	r := besideTheDead(t, 0, true)
	r.desk.hand(&handed{pair: r.waiting, round: r.roundOf(r.waiting), open: []uint64{1, 2, 3}}, time.Now())
	if len(r.leaving()) > 0 {
		t.Error("the first call is timed for as long as the whole run takes")
	}
	if r.desk.maxRun = 3; len(r.leaving()) != 1 {
		t.Error("a run of a stated length could crash its worker for ever")
	}
}

func TestARunWhoseLotHasLeftAndComeBackTimesNoCallUnlessItHangsW6(t *testing.T) {
	r, began := besideTheDead(t, 1, true), time.Now()
	r.handOut(r.waiting, began)
	round := r.roundOf(r.waiting)
	r.baton = r.baton.Left(ownCopy).Joined(ownCopy)
	if r.runBlock(nil); !r.serves(r.waiting) || r.roundOf(r.waiting) == round {
		t.Fatal("the lot has not come back in a new round")
	}
	if late := began.Add(r.stallLimit - 1); len(r.wordsOfSlowRuns(late)) > 0 || !r.isAtWork(late) {
		t.Error("a run whose votes are void starts the call's limit, or does not count as work")
	}
	if signs := r.wordsOfSlowRuns(began.Add(r.stallLimit)); len(signs) != 1 || signs[0].Timeout != r.stallLimit {
		t.Errorf("after a whole limit in hand, the ledger is told %v", signs)
	}
}

// awaitLeave returns once a stream that is set going has submitted the Leave of a shift.
func awaitLeave(t *testing.T, s *stream, name uint32, going func()) {
	submitted := make(chan []txn.Op, 10)
	s.gateway = recording{submitted: submitted}
	going()
	select {
	case ops := <-submitted:
		if ops[0].Kind != txn.Leave || txn.NameOf(ops[0].Round) != name {
			t.Errorf("the stream submits %v", ops)
		}
	case <-time.After(time.Minute):
		t.Error("the calls that the shift had stay timed")
	}
}

func TestALoneStreamGivesBackTheCallsOfTheOneThatItReplacesW6(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, Replaces: otherCopy << 32}, 1)
	awaitLeave(t, s, otherCopy, func() { reads(t, s, oneCall()) })
}

func TestAShiftWhoseBidFailsGivesBackItsCallsW6(t *testing.T) {
	s, _ := bidder(t)
	s.wordsOfSlowRuns(time.Now().Add(s.stallLimit / 2))
	awaitLeave(t, s, s.shift.Name(), func() {
		if _, err := s.take(&ledgerv1.InboxResponse{Height: streamHeight + 1, Version: 1}, nil); err != nil {
			t.Fatal(err)
		}
	})
}
