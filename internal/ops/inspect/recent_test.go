package inspect

import (
	"errors"
	"testing"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestOneNodeCannotHideTheRollbacksThatThreeHaveCounted(t *testing.T) {
	honest := probed{recent: &tallyv1.RecentResponse{
		CoveredMs: 60_000, Flows: []*tallyv1.Flow{{Peer: "customs", Callee: "desk", Streak: leastStreak}},
	}}
	liar := probed{recent: &tallyv1.RecentResponse{CoveredMs: 61_000}}
	var r reading
	if r.noteRecent([]probed{honest, honest, honest, honest}); len(r.recent.GetFlows()) != 1 {
		t.Fatal("four honest nodes are not believed")
	}
	r = reading{}
	var wrong error
	if r.noteRecent([]probed{honest, liar, honest, honest}); len(r.recent.GetFlows()) == 0 {
		wrong = errors.New("the liar's empty counts are taken")
	}
	openbug.Shows(t, "One faulty node can hide rollbacks from doctor", wrong)
}
