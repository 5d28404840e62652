package catchup

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// besideLiars returns node 0 of a ledger that has some of its blocks. The next few nodes run, and have made up more.
func besideLiars(t *testing.T, size, liars, proved int, own uint64) (*member, *Seats) {
	c := newChain()
	forged := *c
	forged.flavour, forged.forkAfter = 1, own
	nodes, seats := withSparesOff(t, c, size, 1+liars, 0, proved)
	advance(own, nodes[0])
	for _, liar := range nodes[1 : 1+liars] {
		liar.chain = &forged
		advance(rotationHeight-1, liar)
	}
	return nodes[0], seats
}

// The node takes every node for a validator. Some have become spares, which may lie too and still have their keys.
func TestAValidatorAndASpareSupplyNoFalseStateAfterTheSetHasShrunk(t *testing.T) {
	for size, liars := range map[int]int{5: 2, 6: 2, 8: 3, 10: 4} {
		for _, own := range []uint64{0, 2} {
			node, seats := besideLiars(t, size, liars, liars, own)
			var all []ed25519.PublicKey
			for range size {
				all = append(all, identity.NewKey().Public().(ed25519.PublicKey))
			}
			seats.Root, node.config.Validators = quorum.Root(all), size
			node.restart()
			if node.attempt(rotationHeight-1) == nil || node.store.Height() > own {
				t.Errorf("%d of %d nodes took it from block %d to %d", liars, size, own, node.store.Height())
			}
		}
	}
}

// The node's file knows of four validators. There are seven by now, of which two lie, and so do two spares.
func TestValidatorsAndSparesSupplyNoFalseStateAfterTheSetHasGrown(t *testing.T) {
	node, _ := besideLiars(t, 10, 4, 0, 0)
	var wrong error
	if _ = node.attempt(rotationHeight - 1); node.store.Height() > 0 {
		wrong = fmt.Errorf("four of ten nodes supplied %d blocks", node.store.Height())
	}
	openbug.Shows(t, "A node that has not heard of a larger set allows for too few lying spares", wrong)
}
