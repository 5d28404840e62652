package offer

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// recording is a gateway that keeps the operations of each submission.
type recording struct {
	aheadOfFeed
	submitted chan []txn.Op
}

func (g recording) Submit(_ context.Context, entries []submit.Entry) (int, func() []submit.Reply) {
	var ops []txn.Op
	for _, e := range entries {
		ops = append(ops, e.Op)
	}
	g.submitted <- ops
	return 0, func() []submit.Reply { return nil }
}

// A roster is a crew as a ledger keeps it (W5), beside the stream of its one live copy. No other is ever heard.
type roster struct {
	*stream
	t         *testing.T
	baton     txn.Baton
	block     uint64
	waiting   *offered
	submitted chan []txn.Op
}

// besideTheDead has one waiting pair, which is the live copy's if it is to be served.
func besideTheDead(t *testing.T, dead uint32, served bool) *roster {
	r := &roster{t: t, block: streamHeight - 1, submitted: make(chan []txn.Op, 10)}
	r.stream, r.waiting = streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, Shared: true}, 1)
	r.gateway, r.crew = recording{submitted: r.submitted}, &crew{name: ownCopy, awaited: map[uint32]awaited{}}
	r.shift = shift{Shift: ownCopy << 32, begun: true, held: true}
	r.watched.Store(ownCopy)
	t.Cleanup(r.offering.add(r.stream))
	for i := range dead {
		r.baton = r.baton.Joined(otherCopy + i)
	}
	r.baton = r.baton.Joined(ownCopy)
	r.waiting.lot = slices.IndexFunc(r.baton.Crew, func(s txn.Shift) bool { return (s.Name() == ownCopy) == served })
	r.runBlock(nil)
	return r
}

// runBlock applies the operations, and shows the stream what came of them.
func (r *roster) runBlock(ops []txn.Op) {
	for _, op := range ops {
		if left := r.baton.Left(txn.NameOf(op.Round)); op.Kind == txn.Leave && (len(left.Crew) > 0 || op.Index == 0) {
			r.baton = left
		}
	}
	r.block++
	res := &ledgerv1.InboxResponse{Height: r.block}
	for _, shift := range r.baton.Crew {
		res.Crew = append(res.Crew, uint64(shift))
	}
	if err := r.note(&ledgerv1.Block{Height: r.block}); err != nil {
		r.t.Fatal(err)
	}
	if _, err := r.followCrew(res); err != nil {
		r.fail(err)
	}
}

// rollCall runs the block with the stream's summonses, and the block with what follows from them.
func (r *roster) rollCall() {
	ops, _ := r.overdue(time.Now().Add(time.Minute))
	r.runBlock(ops)
	r.noteSummonses(ops, r.block)
	r.runBlock(r.followUp())
}

func (r *roster) handOut(o *offered, at time.Time) {
	r.desk.hand(&handed{pair: o, round: r.roundOf(o), open: []uint64{1}}, at)
}

func TestOneRollCallFindsALiveCopyHoweverManyAreDeadW5(t *testing.T) {
	for name, dead := range map[string]uint32{"one": 1, "some": 24, "all others": txn.Lots - 1} {
		t.Run(name, func(t *testing.T) {
			r := besideTheDead(t, dead, false)
			if r.rollCall(); !r.serves(r.waiting) || r.crew.hasOthers() {
				t.Errorf("the crew is still %v", r.baton.Copies())
			}
		})
	}
}

func TestACopyThatSitsOutComesBackOnceTheLastIsFoundDeadW5(t *testing.T) {
	r := besideTheDead(t, 1, true)
	r.crew.bench = bench{since: time.Now()}
	if r.runBlock([]txn.Op{r.crewOp(txn.Leave, ownCopy)}); r.request.Err() != nil {
		t.Fatal("the copy does not sit out")
	}
	if r.rollCall(); r.request.Err() == nil {
		t.Errorf("it still sits out beside %v", r.baton.Copies())
	}
}

func TestASlowOrSilentCopyGivesNoPairToTheDeadW5(t *testing.T) {
	for name, giveWay := range map[string]func(*roster, time.Time) []txn.Op{
		"slow":   func(r *roster, now time.Time) []txn.Op { r.benchIfHung(now); return <-r.submitted },
		"silent": (*roster).ifSilent,
	} {
		t.Run(name, func(t *testing.T) {
			r := besideTheDead(t, 3, true)
			round := r.roundOf(r.waiting)
			r.handOut(r.waiting, time.Now())
			r.runBlock(giveWay(r, time.Now().Add(2*leastHang)))
			if r.crew.hasOthers() || r.roundOf(r.waiting) != round {
				t.Errorf("the crew is %v, or the call in hand is void", r.baton.Copies())
			}
		})
	}
}

func TestAnIdleCopyIsHeardWhileAPairWaitsAtAnotherGatewayW5(t *testing.T) {
	r := besideTheDead(t, 1, false)
	clear(r.crew.awaited)
	ops := r.opsAfter(r.limits.Interval / 4)
	if len(ops) != 1 || ops[0].Kind != txn.Sign || txn.NameOf(ops[0].Round) != ownCopy {
		t.Errorf("it submits %v", ops)
	}
}

func TestOneLongSilenceExcusesNoOtherW5(t *testing.T) {
	r := besideTheDead(t, 1, true)
	r.handOut(r.waiting, time.Now().Add(-time.Hour))
	r.receive(&ferryv1.Ballot{Pair: &ferryv1.Pair{From: "bank/echo"}, Round: r.roundOf(r.waiting)})
	if ops := r.ifSilent(r.desk.heardAt.Add(longestSilence)); len(ops) > 0 {
		t.Errorf("a copy that has just been heard is taken out by %v", ops)
	}
	if ops := r.ifSilent(r.desk.heardAt.Add(time.Second)); len(ops) == 0 || ops[len(ops)-1].Index != math.MaxUint64 {
		t.Errorf("after a second of silence the stream submits %v", ops)
	}
}

// busyHeir has had an inherited call in hand for a third of the stall limit, and another pair's run behind it.
func busyHeir(t *testing.T) (r *roster, now time.Time) {
	r, now = besideTheDead(t, 1, true), time.Now()
	other := r.pair(caller{ledger: "bank", service: "echo", lane: 1}, 0, 1, streamHeight)
	r.waiting.inherited, other.lot = 1, r.waiting.lot+1
	r.handOut(r.waiting, now)
	r.handOut(other, now)
	now = now.Add(r.stallLimit / 3)
	r.benchIfHung(now)
	return r, now
}

func TestTheRunsBehindAnInheritedCallDoNotMoveItAgainW5(t *testing.T) {
	r, now := busyHeir(t)
	if !r.crew.bench.since.IsZero() {
		t.Error("the heir is taken out")
	}
	r.waiting.decide(1, r.block)
	if r.benchIfHung(now); r.crew.bench.since.IsZero() {
		t.Error("the heir is excused by a call that has ended")
	}
}

func TestAnInheritedCallExcusesNoOtherRunInHandW5(t *testing.T) {
	r, now := busyHeir(t)
	r.desk.concurrency = 2
	own := r.desk.runs[1]
	own.sent = now
	if r.benchIfHung(now.Add(leastHang)); !r.crew.bench.since.IsZero() {
		t.Error("the heir is taken out before its own run is overdue")
	}
	if r.benchIfHung(now.Add(2 * leastHang)); r.crew.bench.since.IsZero() {
		t.Error("the heir hangs on a run of its own, and keeps its pairs")
	}
}

func TestASignCountsOnlyWhileItsPairHasACallOnOfferW2(t *testing.T) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1}, 2)
	defer s.offering.add(s)()
	_, runs := reads(t, s, &ledgerv1.Inbox{
		Pair: &ferryv1.PairStatus{Received: 2}, Through: 1,
		Calls: []*ferryv1.WaitingCall{{Index: 1, DeadlineUnixMs: math.MaxInt64}},
	})
	s.shift.held, s.shift.lastHeld = true, s.shift.Name()
	for _, want := range []int{1, 0} {
		var p poll
		failure := s.addBallot(&p, s.service, &ferryv1.Ballot{Pair: runs[0].Pair, Round: runs[0].Round})
		if failure != nil || len(p.ops) != want || len(s.offering.signs) != want {
			t.Errorf("with %d calls on offer, a sign gives %v and %v: %v", want, p.ops, s.offering.signs, failure)
		}
		o.decide(1, streamHeight)
		clear(s.offering.signs)
	}
}

func TestOnlyACallThatAnotherCopyHasHadIsInheritedW5(t *testing.T) {
	for name, had := range map[string]bool{"in hand": true, "waiting": false} {
		t.Run(name, func(t *testing.T) {
			r := besideTheDead(t, 1, false)
			r.rollCall()
			r.handOut(r.waiting, time.Now())
			if r.inherit(r.waiting, &ferryv1.PairStatus{HandedOver: had}); (r.waiting.inherited == 1) != had {
				t.Errorf("the inherited call is %d", r.waiting.inherited)
			}
		})
	}
}

// A copy that gave lots away would have to take some back, and void whatever their copies had in hand.
func TestABusySpellOfOneCopyMovesNoLotW5(t *testing.T) {
	r, now := busyHeir(t)
	synctest.Test(t, func(t *testing.T) {
		r.look(now)
		if synctest.Wait(); len(r.submitted) == 0 {
			t.Error("the stream gives no sign")
		}
		for range len(r.submitted) {
			for _, op := range <-r.submitted {
				if op.Kind != txn.Sign {
					t.Errorf("the stream submits %+v", op)
				}
			}
		}
	})
}
