package proof_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR18AProofConfirmsNoGuessAtItsNeighbour(t *testing.T) {
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "bank"}, brokertest.Spec{Name: "port"})
	bank, port := ledgers[0], ledgers[1]
	bank.Env.Proposal.Seed = route.Seed{1}
	keys := []string{"shown", "neighbour"}
	for _, key := range keys {
		bank.Do(txn.Op{
			Kind: txn.Send, Service: "echo", Key: key, Peer: contract.Address{Ledger: "port", Service: "echo"},
		})
	}
	port.Receive(bank)
	bank.Receive(port)
	var proofs []*proof.Proof
	for _, key := range keys {
		exported, err := proof.Export(t.Context(), memory{bank}, "echo", key)
		if err != nil {
			t.Fatal(err)
		}
		proofs = append(proofs, exported)
	}
	shown, neighbour := proofs[0], proofs[1]
	matches := func(salt []byte) bool {
		guess := merkle.Path{}.Root(slices.Concat(salt, neighbour.Record))
		return bytes.Contains(shown.Path, guess[:])
	}
	if matches(nil) || matches(shown.Salt) || matches(new(route.Seed).AppendOutcomeSalt(nil, 1)) {
		t.Error("the proof confirms a right guess at another outcome")
	}
	if !matches(neighbour.Salt) {
		t.Error("the neighbour is not in the path, so the test shows nothing")
	}
}
