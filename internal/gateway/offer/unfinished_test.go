package offer

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAnUnfinishedRunTakesUpAHandUntilItIsDroppedW6(t *testing.T) {
	earlier := &ferryv1.UnfinishedRun{Pair: &ferryv1.Pair{From: "bank/other"}, Round: otherCopy << 32}
	s, o := streamWith(t, &ferryv1.OffersRequest{
		Concurrency: 1, AwaitsVoid: true, Unfinished: []*ferryv1.UnfinishedRun{earlier},
	}, 1)
	h := &handed{pair: o, open: []uint64{1}}
	if s.desk.hand(h, time.Now()); !h.begun.IsZero() {
		t.Error("a run is timed while the only hand is taken")
	}
	dropped := &ferryv1.Ballot{Pair: earlier.Pair, Round: earlier.Round, Dropped: true}
	_, own, _ := s.receive(dropped)
	if s.answered(dropped); !own || h.begun.IsZero() {
		t.Error("the run is not timed once the hand is free")
	}
}

func TestACopyThatHangsOnAnUnfinishedRunSitsOutW5(t *testing.T) {
	for _, concurrency := range []int{1, 2} {
		t.Run(fmt.Sprint(concurrency), func(t *testing.T) {
			r := besideTheDead(t, 1, true)
			r.desk.concurrency, r.desk.unfinished[r.waiting.from] = concurrency, &ferryv1.UnfinishedRun{}
			r.crew.settledAt, r.waiting.inherited = time.Now(), 1
			r.handOut(r.waiting, time.Now())
			if r.benchIfHung(time.Now().Add(time.Hour)); r.crew.bench.since.IsZero() {
				t.Error("it keeps a pair that it cannot serve")
			}
		})
	}
}

func TestRunsThatExpireBehindAnUnfinishedOneKeepNoCopyInItsCrewW5(t *testing.T) {
	r, late := besideTheDead(t, 1, true), time.Now().Add(time.Hour)
	r.desk.unfinished[r.waiting.from], r.crew.settledAt = &ferryv1.UnfinishedRun{}, time.Now()
	r.handOut(r.waiting, late)
	if r.benchIfHung(late); r.crew.bench.since.IsZero() {
		t.Error("it keeps a pair that it cannot serve")
	}
}

// crewed is a gateway whose ledger has a crew.
type crewed struct {
	recording
	txn.Baton
	held []*ferryv1.PairStatus
}

func (g crewed) Held(context.Context, uint64, *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, *ferryv1.Failure) {
	return &ledgerv1.HeldResponse{Pairs: g.held}, nil
}

func (g crewed) Inbox(context.Context, uint64, *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, *ferryv1.Failure) {
	res := &ledgerv1.InboxResponse{Version: g.Version}
	for _, shift := range g.Crew {
		res.Crew = append(res.Crew, uint64(shift))
	}
	return res, nil
}

func (g crewed) Submit(ctx context.Context, entries []submit.Entry) (int, func() []submit.Reply) {
	g.recording.Submit(ctx, entries)
	return 0, func() []submit.Reply {
		return slices.Repeat([]submit.Reply{{Failure: &ferryv1.Failure{}}}, len(entries))
	}
}

func TestACopyWithNoFreeHandTakesNoPairFromAnotherW5(t *testing.T) {
	for name, test := range map[string]struct {
		crew txn.Baton
		want []txn.Kind
	}{
		"it was alone":       {txn.Baton{}.Joined(ownCopy), []txn.Kind{txn.Leave, txn.Join}},
		"it was beside one":  {txn.Baton{}.Joined(ownCopy).Joined(otherCopy), []txn.Kind{txn.Leave}},
		"it was already out": {txn.Baton{}.Joined(otherCopy), nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := streamWith(t, &ferryv1.OffersRequest{
				Concurrency: 1, Replaces: ownCopy << 32, Unfinished: []*ferryv1.UnfinishedRun{{}},
			}, 1)
			submitted := make(chan []txn.Op, 10)
			s.gateway = crewed{recording{submitted: submitted}, test.crew, nil}
			err := s.join(t.Context())
			var kinds []txn.Kind
			for range len(submitted) {
				for _, op := range <-submitted {
					kinds = append(kinds, op.Kind)
				}
			}
			if !slices.Equal(kinds, test.want) {
				t.Errorf("it submits %v, and ends with %v", kinds, err)
			}
		})
	}
}

func TestACopyWithNoFreeHandIsHeardBesideTheDeadW6(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, Unfinished: []*ferryv1.UnfinishedRun{{}}}, 1)
	baton := txn.Baton{Version: 7}.Joined(otherCopy)
	waiting := &ferryv1.PairStatus{Pair: &ferryv1.Pair{From: "bank/echo"}, Hold: ferryv1.Hold_HOLD_WORKER, Round: 3}
	synctest.Test(t, func(t *testing.T) {
		submitted := make(chan []txn.Op, 10)
		s.gateway = crewed{recording{submitted: submitted}, baton, []*ferryv1.PairStatus{waiting}}
		s.request, s.fail = context.WithCancelCause(t.Context())
		err := s.join(t.Context())
		if synctest.Wait(); err == nil || len(submitted) != 1 {
			t.Fatalf("the stream ends with %v, after %d submissions", err, len(submitted))
		}
		ops := <-submitted
		if op := ops[0]; len(ops) > 1 || op.Kind != txn.Sign || !op.Accept || op.Index != 0 ||
			!baton.Admits(txn.ShiftOf(op.Round, waiting.Round)) {
			t.Errorf("it submits %+v", ops)
		}
	})
}

// A client leaves a gateway that is unavailable, and takes all of its app's requests along.
func TestACopyWithNoFreeHandIsNotSentToAnotherGatewayA16(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, Unfinished: []*ferryv1.UnfinishedRun{{}}}, 1)
	s.gateway = crewed{recording{}, txn.Baton{}.Joined(otherCopy), nil}
	refusal := s.leaveToOthers(t.Context())
	if refusal.GetCause() != ferryv1.Cause_CAUSE_BACKPRESSURE || refusal.GetRetry() != ferryv1.Retry_RETRY_SAME_KEY {
		t.Errorf("it is refused with %v", refusal)
	}
}
