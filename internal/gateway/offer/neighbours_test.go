package offer

import (
	"context"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// joining is a gateway whose ledger has a crew, and keeps what a new copy submits.
type joining struct {
	aheadOfFeed
	crew []uint64
	ops  []txn.Op
}

func (g *joining) Inbox(context.Context, uint64, *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, *ferryv1.Failure) {
	return &ledgerv1.InboxResponse{Height: streamHeight, Crew: g.crew}, nil
}

func (g *joining) Submit(_ context.Context, entries []submit.Entry) (int, func() []submit.Reply) {
	for _, e := range entries {
		g.ops = append(g.ops, e.Op)
	}
	return 0, func() []submit.Reply { return make([]submit.Reply, len(entries)) }
}

func TestACopyThatHasLostItsGatewaySummonsOnlyItsNeighboursW5(t *testing.T) {
	var lost, sound names
	lost.last.Store(1 << 20)
	sound.last.Store(1 << 28)
	own, neighbour, stranger := uint64(lost.next()), uint64(lost.next()), uint64(sound.next())
	for name, c := range map[string]struct {
		lostGateway bool
		crew, want  []uint64
	}{
		"its gateway has failed":       {true, []uint64{own, neighbour, stranger}, []uint64{neighbour}},
		"its gateway ended its stream": {false, []uint64{own, neighbour, stranger}, nil},
		"its gateway has taken it out": {true, []uint64{neighbour, stranger}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			req := &ferryv1.OffersRequest{Concurrency: 1, Shared: true, Replaces: own, LostGateway: c.lostGateway}
			s, _ := streamWith(t, req, 1)
			g := &joining{crew: c.crew}
			s.gateway = g
			if err := s.join(t.Context()); err != nil {
				t.Fatal(err)
			}
			var summoned []uint64
			for _, op := range g.ops {
				if op.Kind == txn.Leave && op.Index > 0 {
					summoned = append(summoned, op.Round)
				}
			}
			if !slices.Equal(summoned, c.want) {
				t.Errorf("it summons %v, and not %v", summoned, c.want)
			}
		})
	}
}

func TestAStrandedCopyIsSummonedAgainUnlessItIsHeardAfterTheJoinW5(t *testing.T) {
	s, _ := besideCopy(t, otherCopy)
	s.crew.stranded, s.crew.joined = []uint32{otherCopy}, streamHeight
	s.crew.hear(otherCopy, streamHeight)
	if ops := s.opsAfter(0); len(ops) != 1 || ops[0].Kind != txn.Leave {
		t.Errorf("after its gateway's last votes the stream submits %v", ops)
	}
	s.crew.hear(otherCopy, streamHeight+1)
	if ops := s.opsAfter(0); len(ops) > 0 {
		t.Errorf("after later ones the stream submits %v", ops)
	}
}

func TestTheWaitForAnotherGatewaysCopyFollowsItsGapsW5(t *testing.T) {
	s, _ := besideCopy(t, otherCopy)
	s.limits.Interval, s.noted = 200*time.Millisecond, streamHeight+emptyBlocks
	isSummoned := func(after time.Duration) bool {
		clear(s.crew.awaited)
		return slices.ContainsFunc(s.opsAfter(after), func(op txn.Op) bool { return op.Kind == txn.Leave })
	}
	if isSummoned(2*s.limits.Interval) || !isSummoned(3*s.limits.Interval) {
		t.Error("a copy that has kept up is not summoned for the third block that shows nothing of it")
	}
	if isSummoned(4*s.limits.Interval) || !isSummoned(longestMove) {
		t.Error("a summons does not make the next wait longer, up to its bound")
	}
	s.crew.others = pulse{}
	s.crew.awaited[otherCopy] = awaited{since: time.Now().Add(-3 * s.limits.Interval)}
	if s.crew.hear(otherCopy, streamHeight); isSummoned(4 * s.limits.Interval) {
		t.Error("a copy that was late is given no longer")
	}
}

func TestALedgerWhoseBlocksAreSlowTakesOutNoCopyByTheClockW5(t *testing.T) {
	r := besideTheDead(t, 1, false)
	r.limits.Interval = 200 * time.Millisecond
	clear(r.crew.awaited)
	r.callRoll(r.block, time.Now())
	for blocks := range emptyBlocks + 1 {
		ops, _ := r.overdue(time.Now().Add(time.Minute))
		summoned := slices.ContainsFunc(ops, func(op txn.Op) bool { return op.Kind == txn.Leave })
		if summoned != (blocks == emptyBlocks) {
			t.Errorf("after a minute with %d blocks, the stream submits %v", blocks, ops)
		}
		r.runBlock(nil)
	}
}
