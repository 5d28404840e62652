package process

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// withSurvivor adds a ledger of four to a node's network, and returns the keys of its nodes.
func withSurvivor(w witnesses) (keys []ed25519.PrivateKey) {
	var bank netfile.Ledger
	bank.Name = "bank"
	for i := range 4 {
		keys = append(keys, identity.NewKey())
		bank.Nodes = append(bank.Nodes, netfile.Node{Name: fmt.Sprint("bank.node", i), Key: identity.Public(keys[i])})
	}
	w.Network.Ledgers = append(w.Network.Ledgers, bank)
	return keys
}

func saidBy(settlement []byte, keys ...ed25519.PrivateKey) []byte {
	proof := appliedProof{map[identity.PublicKey][]byte{}}
	for _, key := range keys {
		proof.Applied[identity.Public(key)] = sighting.SignApplied(key, settlement)
	}
	return proof.encode()
}

func TestOneNodeCannotHaltALedgerWithASettlementThatWasNeverApplied(t *testing.T) {
	nodes, tip, _ := fourShownAnOrder(t)
	bank, other, settlement := withSurvivor(nodes[0]), signedAway(tip), signedAway(tip)
	for name, c := range map[string]struct {
		proof []byte
		halts bool
	}{
		"the file alone":                   {nil, false},
		"one of the survivor's nodes":      {saidBy(settlement, bank[0]), false},
		"such a node and a sibling":        {saidBy(settlement, bank[0], nodes[1].PrivateKey), false},
		"two, of another settlement":       {saidBy(other, bank[:2]...), false},
		"two of the survivor's four nodes": {saidBy(settlement, bank[:2]...), true},
	} {
		note, err := json.Marshal(dismissalNote{Member: "bank", Shown: [][]byte{settlement, c.proof}})
		if err != nil {
			t.Fatal(err)
		}
		if dismissal := nodes[0].heedNotes(tip, [][]byte{note}); (dismissal != nil) != c.halts {
			t.Errorf("%s gives %v", name, dismissal)
		}
	}
}

func TestAnOverruledSettlementHidesNoOther(t *testing.T) {
	nodes, tip, _ := fourShownAnOrder(t)
	w := nodes[0]
	for i := range 2 {
		shown := w.withOwnWord(signedAway(tip))
		if w.heed(tip, "bank", shown) == nil {
			t.Fatalf("the node is deaf to settlement %d", i+1)
		}
		if err := cmp.Or(w.proceed([]string{"bank"}), w.heed(tip, "bank", shown)); err != nil {
			t.Fatalf("settlement %d cannot be overruled: %v", i+1, err)
		}
	}
}

func TestANodesOwnNoteFromTheLastReleaseKeepsItsMeaning(t *testing.T) {
	for _, overruled := range []bool{false, true} {
		nodes, tip, _ := fourShownAnOrder(t)
		w, settlement := nodes[0], signedAway(tip)
		if overruled {
			w.Latest.void.Store(dismissedSince("their member has signed a settlement with bank").Error(), true)
		}
		if err := w.leave(t.Context(), dismissalNote{Member: "bank", Shown: [][]byte{settlement}}); err != nil {
			t.Fatal(err)
		}
		w.Latest = &latest{network: w.Network}
		if _, err := w.askOwnDisk(t.Context(), tip); (err == nil) != overruled {
			t.Errorf("where it was overruled (%v), the note gives %v", overruled, err)
		}
		if w.heed(tip, "bank", w.withOwnWord(signedAway(tip))) == nil {
			t.Error("the node is deaf to a later settlement")
		}
	}
}

func TestAnOverruledOrderCountsUnderNoOtherGenerationsName(t *testing.T) {
	nodes, tip, order := fourShownAnOrder(t)
	w, word := nodes[0], unseatingsIn(order.Shown)[0]
	word.Generation.Number++
	relabelled, err := json.Marshal(word)
	if err != nil {
		t.Fatal(err)
	}
	shown := append([][]byte{relabelled}, order.Shown...)
	if w.heed(tip, "bank", shown) == nil {
		t.Fatal("the node is deaf to the order")
	}
	if err := cmp.Or(w.proceed([]string{"bank"}), w.heed(tip, "bank", shown)); err != nil {
		t.Errorf("once the order is overruled: %v", err)
	}
}
