package decide

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestPacerKeepsToTheGrid(t *testing.T) {
	slot := time.Unix(1_800_000_000, 0).Add(750 * ms)
	for _, c := range []struct {
		name string
		// All count from the slot.
		stamp, decided, next time.Duration
	}{
		{"quick block", 0, 20 * ms, time.Second},
		{"slow block", 0, 900 * ms, time.Second},
		{"block that overran its interval", 0, 1100 * ms, time.Second},
		{"second round", 1250 * ms, 1300 * ms, 2 * time.Second},
		{"an early block uses up its slot", -250 * ms, -200 * ms, time.Second},
		{"a stamp from the past uses up its slot", -time.Hour, 20 * ms, time.Second},
		{"catching up", 0, time.Hour, time.Second},
	} {
		p := Pacer{Interval: time.Second, Phase: 750 * ms}
		if next := p.plan(slot, slot.Add(c.stamp), slot.Add(c.decided)); next.Sub(slot) != c.next {
			t.Errorf("%s: the next slot is at %v, want %v", c.name, next.Sub(slot), c.next)
		}
	}
}

// spend makes blocks that take 10 ms, each as soon as its slot has come, and returns when the last is cut.
func spend(p Pacer, slot, now time.Time, blocks int) (next, cut time.Time) {
	for range blocks {
		cut = later(slot, now)
		now = cut.Add(10 * ms)
		slot = p.plan(slot, cut, now)
	}
	return slot, cut
}

func TestARestedLedgerSpendsItsSavedSlotsAtOnceAndThenKeepsThePace(t *testing.T) {
	p, woken := Pacer{Interval: time.Second, Saves: 8}, origin.Add(time.Hour+100*ms)
	for blocks, want := range map[int]time.Duration{1: 0, 9: 80 * ms, 10: 900 * ms, 20: 10_900 * ms} {
		if _, cut := spend(p, origin, woken, blocks); cut.Sub(woken) != want {
			t.Errorf("block %d is cut after %v, want %v", blocks, cut.Sub(woken), want)
		}
	}
}

func TestANodeThatStartsDuringABurstComesToTheSameSlot(t *testing.T) {
	p, now := Pacer{Interval: time.Second, Saves: 8}, origin.Add(time.Hour+800*ms)
	slot, own := origin, time.Time{}
	for range 11 {
		cut := later(slot, now)
		now = cut.Add(10 * ms)
		if slot, own = p.plan(slot, cut, now), p.plan(own, cut, now); own.Before(slot) {
			t.Fatalf("it plans a block %v before the budget allows one", slot.Sub(own))
		}
	}
	if !own.Equal(slot) {
		t.Errorf("it stays %v behind", own.Sub(slot))
	}
}

// decideAfter ends the script's ballot, which was cut as soon as it was expected, and begins one that has work.
func decideAfter(n *Node, took time.Duration) {
	cut := n.ballot.expected()
	n.facts.Now = cut.Add(took)
	n.Begin(n.facts.Now, n.facts.Now, Ballot{Height: n.ballot.Height + 1, Turns: n.ballot.Turns, LastStamp: cut})
	n.ballot.busy = n.facts.Now
}

func TestALedgerThatFallsBehindSavesNoSlotsAndStaysPaced(t *testing.T) {
	n := nodeAfter("0 settled 9 saves=8", "10 entered 0, work")
	for block := range 30 {
		decideAfter(n, 1400*ms)
		if now := n.facts.Now; !n.PacedUntil().After(now) || now.Sub(n.ballot.slot) > 1400*ms {
			t.Fatalf("after block %d it has saved %v, and is paced for %v", block, now.Sub(n.ballot.slot),
				n.PacedUntil().Sub(now))
		}
	}
}

func TestANodeThatCountsOneSlotTooManyLosesIt(t *testing.T) {
	p, cut := Pacer{Interval: time.Second, Saves: 8}, origin.Add(time.Second)
	if next := p.plan(p.charge(origin, cut, 990*ms), cut, cut.Add(20*ms)); next.Sub(cut) != time.Second {
		t.Errorf("it plans a block %v after one that the others held to its slot", next.Sub(cut))
	}
}

func TestANodeMayLagByTheSlotsThatWereSaved(t *testing.T) {
	for woken, want := range map[string]int64{"10": 2, "4000": 5, "60000": 10} {
		if n := nodeAfter("0 settled 9 saves=8", woken+" entered 0, work", "70000 tick"); n.maxLag != want {
			t.Errorf("with work at %s ms it may lag by %d blocks, want %d", woken, n.maxLag, want)
		}
	}
}

func TestAClockThatStepsBackDelaysNoBlockForLong(t *testing.T) {
	slot := time.Unix(1_800_000_000, 0)
	stepped := slot.Add(-40 * time.Second)
	for when, stamp := range map[string]time.Time{"before the cut": stepped, "before the decision": slot} {
		if next := (Pacer{Interval: time.Second}).plan(slot, stamp, stepped); next.Sub(stepped) > time.Second {
			t.Errorf("a step %s: the next block waits for %v", when, next.Sub(stepped))
		}
	}
}

// R3: a proposer can neither backdate calls nor bring their deadlines forward.
func TestOnlyAStampNearThePresentIsTimely(t *testing.T) {
	p := Pacer{Interval: time.Second}
	for _, c := range []struct {
		off    time.Duration
		round  int32
		timely bool
	}{
		{0, 0, true}, {-2 * time.Second, 0, true}, {time.Second, 0, true},
		{-2001 * ms, 0, false}, {1001 * ms, 0, false}, {-3 * time.Second, 2, true}, {-time.Minute, 9, false},
		{time.Minute, 9, false},
	} {
		if p.timely(-c.off, c.round) != c.timely {
			t.Errorf("a stamp that is off by %v in round %d: timely is not %v", c.off, c.round, c.timely)
		}
	}
}
