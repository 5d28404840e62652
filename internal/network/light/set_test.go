package light

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

type validators []ed25519.PrivateKey

func newValidators(size int) (keys validators) {
	for range size {
		keys = append(keys, identity.NewKey())
	}
	return keys
}

func (v validators) root() route.TrustRoot {
	var keys []ed25519.PublicKey
	for _, key := range v {
		keys = append(keys, key.Public().(ed25519.PublicKey))
	}
	return comet.Root(keys)
}

func nodeAt(i int) Node { return Node{fmt.Sprint("node", i), identity.PublicKey{byte(i), 1}} }

func proofsOf(node int, keys ...ed25519.PrivateKey) (proofs [][]byte) {
	for _, key := range keys {
		proofs = append(proofs, identity.ProvePossession(key, nodeAt(node).Key))
	}
	return proofs
}

func TestThresholdsFollowTheSizeOfTheSet(t *testing.T) {
	for size := 1; size <= 20; size++ {
		set := SetOf(newValidators(size).root())
		if set.Enough() != quorum.Faulty(size)+1 || set.Quorum() != quorum.Threshold(size) {
			t.Errorf("%d validators need %d and %d", size, set.Enough(), set.Quorum())
		}
	}
	names := []string{"a", "b", "c", "d", "e", "f", "g"}
	for size, want := range map[int][2]int{1: {1, 1}, 2: {2, 2}, 3: {2, 2}, 4: {2, 3}, 7: {3, 5}} {
		if set := Named(append([]string{"a"}, names[:size]...)...); [2]int{set.Enough(), set.Quorum()} != want {
			t.Errorf("%d adapters need %d and %d", size, set.Enough(), set.Quorum())
		}
	}
}

// Node 0 has two keys, and node 1 shares them. Node 2 repeats another's proof, and node 3 has a key of no seat.
func TestOnlyDifferentKeysOnDifferentNodesCount(t *testing.T) {
	keys := newValidators(4)
	set := SetOf(keys.root()).
		With(nodeAt(0), proofsOf(0, keys[:2]...)).With(nodeAt(1), proofsOf(1, keys[:2]...)).
		With(nodeAt(2), proofsOf(4, keys[2])).With(nodeAt(3), proofsOf(3, identity.NewKey())).
		With(nodeAt(4), proofsOf(4, keys[2]))
	if set.Vouch("node0", "node0", "node1", "node2", "node3") || !set.Vouch("node1", "node4") {
		t.Errorf("the seats are %v", set.seats)
	}
	figures := map[string]int64{"node0": 9, "node1": 9, "node2": 9, "node3": 9, "node4": 5}
	if reached, known := set.Reached(figures); reached != 5 || !known {
		t.Errorf("a sound node is said to have reached %d", reached)
	}
}
