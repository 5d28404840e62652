package catchup

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestOnlyANodeThatIsLevelKnowsWhoIsSeated(t *testing.T) {
	nodes, seats := withSparesOff(t, newChain(), 6, 1, 0, 2)
	validators, withASpare := []string{"node1", "node2"}, []string{"node1", "node1", "node4", "node5"}
	if nodes[0].Seated(validators) {
		t.Error("the holders of keys that may be retired are enough")
	}
	seats.Level = true
	if !nodes[0].Seated(validators) {
		t.Error("two validators of four are too few")
	}
	if nodes[0].Seated(withASpare) {
		t.Error("one validator is enough beside spares")
	}
}

// Of the validators that node 0 knows, only node 1 runs. Node 2 was a spare, and has the seat of one that is off.
func TestAValidatorThatMissedAHandoverCatchesUpWithoutTheFormerHolder(t *testing.T) {
	nodes, _ := withSparesOff(t, newChain(), 5, 3, 0, 1)
	advance(rotationHeight-1, nodes[:3]...)
	advance(rotationHeight+1, nodes[1:3]...)
	openbug.Shows(t, "A validator that missed a seat's handover can need the former holder",
		nodes[0].attempt(rotationHeight+1))
}
