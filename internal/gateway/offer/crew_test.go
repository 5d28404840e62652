package offer

import (
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A gateway that is short of CPU is late with all of its copies' votes, and moving their pairs only adds work.
func TestBlocksTakeOutOnlyACopyThatThisGatewayDoesNotWatchW5(t *testing.T) {
	s, neighbour := besideCopy(t, otherCopy)
	neighbour.watched.Store(otherCopy)
	if ops := s.opsAfter(time.Minute); len(ops) > 0 {
		t.Errorf("while the gateway hears from the copy, it submits %v", ops)
	}
	neighbour.watched.Store(0)
	if ops := s.opsAfter(time.Minute); len(ops) != 1 || ops[0].Kind != txn.Leave {
		t.Errorf("once it no longer does, it submits %v", ops)
	}
}

const ownCopy, otherCopy = 1, 7

// besideCopy returns the stream of a crew's copy, whose one waiting pair has a holder, and another at its gateway.
func besideCopy(t *testing.T, holder uint64) (s, neighbour *stream) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, Shared: true}, 1)
	s.crew = &crew{name: ownCopy, awaited: map[uint32]awaited{}}
	s.crew.lots = slices.Repeat([]uint64{otherCopy << 32}, txn.Lots)
	s.crew.lots[o.lot] = holder << 32
	s.watched.Store(ownCopy)
	neighbour = &stream{service: s.service}
	t.Cleanup(s.offering.add(s))
	t.Cleanup(s.offering.add(neighbour))
	return s, neighbour
}

// opsAfter returns what the stream submits for its crew within a time of a block.
func (s *stream) opsAfter(wait time.Duration) []txn.Op {
	now := time.Now()
	s.callRoll(streamHeight, now)
	ops, _ := s.overdue(now.Add(wait))
	return ops
}

func TestALeaveIsSentInTimeForTheFirstBlockThatMayShowNothingOfACopyW5(t *testing.T) {
	s, _ := besideCopy(t, otherCopy)
	if ops := s.opsAfter(s.limits.Interval / 2); len(ops) > 0 {
		t.Errorf("half a block later it submits %v", ops)
	}
	ops := s.opsAfter(s.limits.Interval * 4 / 5)
	if len(ops) != 1 || ops[0].Kind != txn.Leave || ops[0].Index != streamHeight {
		t.Errorf("shortly before the next block it submits %v", ops)
	}
}

func TestACopyThatHasNotVotedGivesASignLongBeforeOthersGiveUpOnItW5(t *testing.T) {
	s, _ := besideCopy(t, ownCopy)
	if ops := s.opsAfter(s.limits.Interval / 4); len(ops) != 1 || ops[0].Kind != txn.Sign {
		t.Errorf("it submits %v", ops)
	}
}

func TestOnlyAQuickPairThatIsAnsweredInPartsGetsLongRuns(t *testing.T) {
	for _, c := range []struct {
		inParts bool
		each    time.Duration
		want    uint64
	}{
		{true, time.Microsecond, quickRunOffers},
		{true, time.Millisecond, usualRunOffers},
		{false, time.Microsecond, usualRunOffers},
	} {
		d, o, now := &desk{concurrency: 1, inParts: c.inParts}, &offered{}, time.Now()
		for range 20 {
			h := &handed{pair: o, open: make([]uint64, d.length(o))}
			d.hand(h, now)
			d.answer(h, 0, now.Add(time.Duration(h.offers)*c.each))
		}
		if got := d.length(o); got != c.want {
			t.Errorf("%+v: runs grow to %d", c, got)
		}
	}
}

// An early ballot decides its call in the block that it arrives in, so no other stream sees that call wait.
func TestARestartAwaitsNoVerdictOfAnotherCopysPairW5(t *testing.T) {
	r := besideTheDead(t, 1, true)
	other, known := caller{ledger: "bank", service: "other"}, r.known
	verdict := event.Verdict{Place: event.Place{Peer: "bank", Pair: route.Pair{From: "other", To: "clerk"}, Index: 1}}
	block := &ledgerv1.Block{Height: r.block + 1, Verdicts: verdict.AppendTo(nil)}
	if err := r.note(block); err != nil {
		t.Fatal(err)
	}
	awaited := func(o *offered) uint64 {
		o.height = block.Height
		run := r.runOf(o, r.pairOf(o), []*ferryv1.WaitingCall{{Index: o.decided + 1}})
		return run.Height - run.SpareBlocks
	}
	if height := awaited(r.waiting); height != known {
		t.Errorf("a run of its own pair waits for the verdicts up to block %d, and not %d", height, known)
	}
	if height := awaited(r.pair(other, 1, 2, block.Height+1)); height != block.Height {
		t.Errorf("a run of the other pair waits for the verdicts up to block %d, and not %d", height, block.Height)
	}
}
