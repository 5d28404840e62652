package decide

import (
	"testing"
	"time"
)

func TestANodeIsLateAfterOneLongDelayOrManyShortOnes(t *testing.T) {
	const interval = 200 * ms
	for _, c := range []struct {
		delay  time.Duration
		blocks int
		late   bool
	}{
		{240 * ms, 1, false}, {260 * ms, 1, true}, {35 * ms, 1000, false}, {100 * ms, 2, false}, {100 * ms, 4, true},
	} {
		var l Lateness
		now, late := origin, false
		for range c.blocks {
			l.Note(now, true)
			late = l.Note(now.Add(c.delay), false)
			now = now.Add(max(interval, c.delay))
		}
		if late != c.late {
			t.Errorf("after %d blocks that each came %v late, late is %t", c.blocks, c.delay, late)
		}
	}
}

func TestALateNodeStaysSoUntilItHasKeptUpForAWhile(t *testing.T) {
	var l Lateness
	l.Note(origin, true)
	level := origin.Add(time.Hour)
	if !l.Note(level, false) || !l.Note(level.Add(3900*ms), false) || l.Note(level.Add(4*time.Second), false) {
		t.Errorf("its account ends as %+v", l)
	}
}

func TestOnlyAQuorumOfOthersMakesANodeBehind(t *testing.T) {
	heights := []int64{1 << 40, 1 << 40, 9, 9, 8, 7}
	of := func(peer int) int64 { return heights[peer] }
	if got := (Seats{Validators: 7, Own: true, Peers: []int{0, 1, 2, 3, 4, 5}}).QuorumHeight(of); got != 8 {
		t.Errorf("with two liars, a quorum is said to have block %d", got)
	}
	if got := (Seats{Validators: 7, Own: true, Peers: []int{0, 1, 2, 3}}).QuorumHeight(of); got != 0 {
		t.Errorf("four of seven are said to be a quorum with block %d", got)
	}
}

func TestANodeStartsNoMachineForAnAttestedBlockUnlessItsDecisionIsOverdue(t *testing.T) {
	const behind = "10 stopped, hear bc 9 signing"
	if nodeAfter("0 settled 9", behind).machine != nil {
		t.Error("it votes on a block that an honest peer has attested")
	}
	if nodeAfter("0 settled 9", behind, "1000 tick").machine == nil {
		t.Error("it waits for the decision for ever")
	}
	if nodeAfter("0 settled 9", "10 stopped, hear b 9 signing").machine == nil {
		t.Error("one peer's word keeps it from voting")
	}
}

func TestALateNodeDoesNotDateACutByItsOwnDelay(t *testing.T) {
	for late, want := range map[string]time.Duration{"tick": 300 * ms, "late": 0} {
		s := new(script)
		s.play("0 settled 9, unattested")
		s.play("300 attested, " + late)
		if got := s.node.CutOf(origin, true).Sub(origin); got != want {
			t.Errorf("after %q, the cut is %v after the stamp", late, got)
		}
	}
}
