package catchup

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
)

const baseHeight = 4

// recovered returns a ledger whose node 3 alone has the base, without its attestation. Node 0 is empty, and in the
// generation.
func recovered(t *testing.T) []*member {
	c := newChain()
	nodes := newLedger(t, c, 4)
	advance(baseHeight-1, nodes[3])
	g := generation.Generation{Number: 1, Height: baseHeight, Commitment: event.CommitmentOf(nodes[3].commit())}
	left := *c
	nodes[1].chain, nodes[2].chain = &left, &left
	c.load = func(_ kv.Store, record *ledgerv1.Block) {
		if g.BeginsAt(record.GetHeight()) {
			record.Statements = append(record.Statements, g.Statement("net", "bank"))
		}
	}
	nodes[0].config.Generation = g
	nodes[0].restart()
	return nodes
}

// Node 1 is asked first, claims the generation, and has every block attested.
func TestANodeTakesOnlyTheChainOfItsGeneration(t *testing.T) {
	for name, left := range map[string]struct{ forkAfter, height uint64 }{
		"a longer history": {1, baseHeight + 2}, "a shorter one": {1, baseHeight - 1},
		"one that went on from the base": {baseHeight, baseHeight + 2},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := recovered(t)
			nodes[1].chain.flavour, nodes[1].chain.forkAfter = 1, left.forkAfter
			advance(left.height, nodes[1])
			must(t, nodes[0].attempt(1))
			if height := nodes[0].store.Height(); height != baseHeight {
				t.Fatalf("it has taken %d blocks", height)
			}
			base, err := nodes[3].store.Logged(baseHeight)
			must(t, err)
			nodes[3].attest(base)
			advance(baseHeight+2, nodes[3])
			must(t, nodes[0].attempt(baseHeight+2))
			nodes[0].check(baseHeight + 2)
		})
	}
}

func TestNoBlockPassesBetweenGenerations(t *testing.T) {
	for name, knowing := range map[string]int{"the one that asks knows": 0, "the one that answers knows": 1} {
		t.Run(name, func(t *testing.T) {
			nodes := newLedger(t, newChain(), 4)
			advance(3, nodes[1])
			nodes[knowing].config.Kin = func(peer identity.PublicKey) bool { return peer != nodes[1-knowing].peer.Key }
			nodes[knowing].restart()
			if err := nodes[0].attempt(1); err == nil || nodes[0].store.Height() > 0 {
				t.Errorf("it has taken %d blocks: %v", nodes[0].store.Height(), err)
			}
		})
	}
}
