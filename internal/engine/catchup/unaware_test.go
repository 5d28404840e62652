package catchup

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// The node's file knows of six validators. Two of them have since become spares, of which one may lie too.
func TestAValidatorAndASpareSupplyNoFalseStateAfterTheSetHasShrunk(t *testing.T) {
	c := newChain()
	forged := *c
	forged.flavour = 1
	nodes, seats := withSparesOff(t, c, 6, 3, 0, 0)
	var six []ed25519.PublicKey
	for range nodes {
		six = append(six, identity.NewKey().Public().(ed25519.PublicKey))
	}
	seats.Root, nodes[0].config.Validators = quorum.Root(six), len(six)
	nodes[0].restart()
	nodes[1].chain, nodes[2].chain = &forged, &forged
	advance(rotationHeight-1, nodes[1:3]...)
	var wrong error
	if _ = nodes[0].attempt(rotationHeight - 1); nodes[0].store.Height() > 0 {
		wrong = fmt.Errorf("two of six nodes supplied %d blocks", nodes[0].store.Height())
	}
	openbug.Shows(t, "A node that has not heard of a smaller set allows for no lying spare", wrong)
}

func TestANodeDoesNotJoinItsFalseBlocksToAHole(t *testing.T) {
	const lastOwn = 12
	c := newChain()
	forged := *c
	forged.flavour, forged.forkAfter = 1, 5
	nodes := newLedger(t, c, 4)
	nodes[0].chain = &forged
	advance(lastOwn, nodes[0])
	advance(150, nodes[1:]...)
	for _, peer := range nodes[1:] {
		peer.scratch(lastOwn + 1)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, nodes[0].Level(ctx, 150))
	var wrong error
	if nodes[0].Backfill(ctx) == nil {
		wrong = fmt.Errorf("it has a whole history, with its false block %d", lastOwn)
	}
	openbug.Shows(t, "A node that followed a false history can keep its false blocks", wrong)
}
