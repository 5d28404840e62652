package catchup

import (
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// allSeated returns a ledger whose node 0 takes every node for a validator, and is in touch with those that run.
func allSeated(t *testing.T, size, running int) []*member {
	c := newChain()
	for len(c.validators[0]) < size {
		c.validators[0] = append(c.validators[0], identity.NewKey())
	}
	nodes, _ := withSparesOff(t, c, size, running, 0, running-1)
	nodes[0].config.Validators = size
	nodes[0].restart()
	return nodes
}

// As many validators as may fail have missed blocks, and as many of the others have since died.
func TestAnyQuorumOfValidatorsCatchesUp(t *testing.T) {
	for _, size := range []int{7, 10, 13} {
		running := quorum.Threshold(size)
		nodes, behind := allSeated(t, size, running), size-running
		advance(2, nodes[:behind]...)
		advance(rotationHeight-1, nodes[behind:running]...)
		if err := nodes[0].attempt(rotationHeight - 1); err != nil || nodes[0].store.Height() != rotationHeight-1 {
			t.Errorf("%d of %d validators run, and it has block %d: %v", running, size, nodes[0].store.Height(), err)
		}
	}
}

// Six validators have become four, unknown to node 0. The new spares are off, and a validator has died.
func TestAValidatorThatMissedAShrinkingCatchesUpWhileTheSparesAreOff(t *testing.T) {
	nodes := allSeated(t, 6, 3)
	advance(2, nodes[0])
	advance(150, nodes[1:3]...)
	openbug.Shows(t, "A validator that missed a rotation to a smaller set can wait for a spare", nodes[0].attempt(150))
}
