package fuzz

import (
	"bytes"
	"maps"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// R15: whatever a peer's validators attest is either taken or freezes that peer with nothing else
// changed, and the ledger goes on serving its other peers.
func FuzzAttestedSegments(f *testing.F) {
	echo := route.Pair{From: broker.Echo, To: broker.Echo}
	first := route.Message{Kind: route.Call, Pair: echo, Index: 1, DeadlineMs: 1 << 50, Body: []byte("hello")}
	f.Add(segment(first), segment(route.Message{Kind: route.Cancel, Pair: echo, Index: 1}), uint64(0), false)
	f.Add(segment(route.Message{Kind: route.Receipt, Pair: echo, Index: 1}), segment(first, first), uint64(1), true)
	f.Add(segment(route.Message{
		Kind: route.Call, Pair: route.Pair{From: "x", To: broker.Worker}, Index: 1, DeadlineMs: 1 << 50,
	}),
		segment(route.Message{Kind: route.Rotation, Body: newValidators(9, 1).root.Encode()}), uint64(1), true)

	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 2, 4
	var liar validators
	liar.keys, liar.root = brokertest.Validators("liar")
	send := func(peer string) txn.Op {
		return txn.Op{
			Kind: txn.Send, Service: broker.Echo, Key: peer, Peer: contract.Address{Ledger: peer, Service: broker.Echo},
		}
	}
	f.Fuzz(func(t *testing.T, one, two []byte, ack uint64, trueLink bool) {
		ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "victim"}, brokertest.Spec{Name: "honest"},
			brokertest.Spec{Name: "liar"})
		victim, honest := ledgers[0], ledgers[1]
		victim.Do(send("liar"), send("honest"))
		seal := route.Seal{
			Network: brokertest.Network, Source: "liar", Destination: "victim", Head: follow(route.Cursor{}, one, two),
			Ack: route.Cursor{Segment: ack},
		}
		if head, _, _ := victim.View().Outgoing("liar"); trueLink {
			seal.Ack.Link = head.Link
		}
		before := maps.Clone(victim.State)
		block := victim.Step(route.EncodeDelivery(route.Hash{}, [][]byte{one, two}, liar.prove(t, seal)))

		changed := 0
		for key, value := range victim.State {
			if !bytes.Equal(before[key], value) {
				changed++
			}
		}
		switch receiver, frozen, _ := victim.View().Receiver("liar"); {
		case block.Errors[0] != nil:
			if !maps.EqualFunc(before, victim.State, bytes.Equal) {
				t.Fatalf("a delivery that was turned down changed the state: %v", block.Errors[0])
			}
		case frozen:
			// A freeze writes the route's record, the evidence, and the list of the routes that moved.
			if changed != 3 || len(victim.State) != len(before)+1 || receiver.Cursor.Segment != 0 ||
				len(block.Segments) > 0 {
				t.Fatalf("a freeze changed %d records, and left the cursor at %d", changed, receiver.Cursor.Segment)
			}
		case receiver.Cursor != seal.Head:
			t.Fatal("the delivery was neither turned down, nor frozen, nor taken")
		}
		honest.Receive(victim)
		if victim.Receive(honest).Stats.Applied != 1 {
			t.Fatal("the call to the honest peer did not settle")
		}
	})
}
