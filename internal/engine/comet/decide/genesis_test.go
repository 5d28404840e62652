package decide

import (
	"strings"
	"testing"
)

// Node d is either a liar in a new ledger, or the one node that has kept its disk.
func TestAClaimHoldsUpBlockOneOnlyUntilItIsTakenBack(t *testing.T) {
	n := &Node{cfg: Config{Peers: peerNames[:3]}, standing: newStanding(3, 0, 2)}
	n.advance(0, fourValidators, []Address{"a"})
	claim, emptied := from("d", 1000, true), from("d", 0, false)
	claim.Oldest, emptied.Decided = 990, 1000
	n.hear("b", from("b", 0, false))
	n.hear("c", from("c", 0, false))
	for _, report := range []Report{claim, emptied} {
		if n.hear("d", report); n.maySign(1, true) {
			t.Fatalf("it starts anew beside a node that reports %+v", report)
		}
		if reason := n.obstacle(); !strings.Contains(reason, "only d has claimed") {
			t.Errorf("it says %q", reason)
		}
	}
	for _, report := range []Report{from("d", 0, false), claim} {
		if n.hear("d", report); !n.maySign(1, true) || !n.canFollow() {
			t.Errorf("after %+v it signs: %v; it stops copying: %v", report, n.maySign(1, true), n.canFollow())
		}
	}
}
