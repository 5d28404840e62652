package catchup

import "testing"

// The node takes every node for a validator. Some have become spares, which may lie too and still have their keys.
func TestAValidatorAndASpareSupplyNoFalseStateAfterTheSetHasShrunk(t *testing.T) {
	for size, liars := range map[int]int{5: 2, 6: 2, 8: 3, 10: 4} {
		for _, own := range []uint64{0, 2} {
			nodes := withSparesOff(t, newChainOf(size, 4), size, 1+liars)
			advance(own, nodes[0])
			forge(own, rotationHeight-1, nodes[1:1+liars]...)
			nodes[0].mustStayAt(own)
		}
	}
}

// There are ten validators by now, of which three lie, and the sound ones are out of reach. The empty node knows only
// of the first four, and two of the liars have keys of those. With a third such key they would be a quorum.
func TestThreeOfTenValidatorsSupplyNoFalseState(t *testing.T) {
	for _, height := range []uint64{rotationHeight - 1, 100} {
		c := newChainOf(4, 10)
		nodes := withSparesOff(t, c, 10, 4)
		nodes[0].hold(c.validators[1][0])
		nodes[3].hold(c.validators[1][3])
		forge(rotationHeight-2, height, nodes[1:4]...)
		nodes[0].mustStayAt(0)
	}
}

func TestTwoEmptyNodesCopyTheHistoryBesideFiveSparesThatAreOff(t *testing.T) {
	nodes := withSparesOff(t, newChain(), 10, 5)
	advance(150, nodes[1:4]...)
	must(t, nodes[4].Level(t.Context(), 150))
	for _, node := range []*member{nodes[0], nodes[4]} {
		node.catchUp(150)
		node.check(150)
	}
}

// Nodes 4 and 5 hold retired keys, which node 0 has yet to hear of.
func TestOnlyValidatorsInOfficeVouchForTheHistory(t *testing.T) {
	c := newChain()
	nodes := withSparesOff(t, c, 10, 6)
	nodes[4].hold(c.validators[0][2])
	nodes[5].hold(c.validators[0][3])
	advance(rotationHeight+1, nodes[1:6]...)
	if nodes[0].Vouch(t.Context(), []string{"node1", "node1", "node4", "node5"}) {
		t.Error("one validator is enough beside spares")
	}
	if !nodes[0].Vouch(t.Context(), []string{"node1", "node2"}) {
		t.Error("two validators of four are too few")
	}
}
