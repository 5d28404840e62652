package fuzz

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

func key(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// validators is a set whose keys the test holds.
type validators struct {
	keys []ed25519.PrivateKey
	root route.TrustRoot
}

func newValidators(firstSeed byte, count int) validators {
	var set validators
	var public []ed25519.PublicKey
	for i := range byte(count) {
		set.keys = append(set.keys, key(firstSeed+i))
		public = append(public, set.keys[i].Public().(ed25519.PublicKey))
	}
	set.root = quorum.Root(public)
	return set
}

func (v validators) attest(t testing.TB, commitment route.Hash) []byte {
	t.Helper()
	attestation, err := quorum.Attest(v.root, v.keys, quorum.Header{Height: 9, TimeMs: 1000, Commitment: commitment})
	if err != nil {
		t.Fatal(err)
	}
	return attestation
}

// prove makes a block that holds the seal among other statements.
func (v validators) prove(t testing.TB, seal route.Seal) route.Proof {
	t.Helper()
	commitment := route.Commit([][]byte{[]byte("first"), seal.Statement(), []byte("third")})
	return commitment.Prove(1, v.attest(t, commitment.Root()))
}

func newVerifiers() *route.Verifiers {
	return route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}})
}

func segment(messages ...route.Message) []byte {
	var body []byte
	for _, message := range messages {
		body = message.AppendTo(body)
	}
	return body
}

// follow returns the place after the bodies, which are runs of records.
func follow(cursor route.Cursor, bodies ...[]byte) route.Cursor {
	for _, body := range bodies {
		root, _, _ := new(merkle.Builder).HashRecords(body)
		cursor = cursor.Next(root)
	}
	return cursor
}

var gateToPay = route.Pair{From: "gate", To: "pay", Lane: 3}

// shipment is a valid delivery from port to bank, in parts. The receiver already has its first segment.
type shipment struct {
	validators
	start    route.Cursor
	bodies   [][]byte
	seal     route.Seal
	proof    route.Proof
	receiver route.Receiver
}

func newShipment(t testing.TB) *shipment {
	s := &shipment{validators: newValidators(1, 4)}
	s.start = follow(route.Cursor{}, segment(route.Message{Kind: route.Call, Pair: gateToPay, Index: 1}))
	s.bodies = [][]byte{
		segment(route.Message{Kind: route.Call, Pair: gateToPay, Index: 2, DeadlineMs: 5000, Body: []byte("known")}),
		segment(
			route.Message{Kind: route.Call, Pair: gateToPay, Index: 3, DeadlineMs: 6000, Body: []byte("payload")},
			route.Message{Kind: route.Receipt, Pair: gateToPay, Index: 1, Reason: contract.Refused, Body: []byte("no")},
			route.Message{Kind: route.Cancel, Pair: gateToPay, Index: 2}),
		segment(route.Message{Kind: route.Rotation, Body: newValidators(9, 1).root.Encode()}),
	}
	head := follow(s.start, s.bodies...)
	cursor := follow(s.start, s.bodies[0])
	s.seal = route.Seal{
		Network: "net", Source: "port", Destination: "bank", Head: head,
		Ack: route.Cursor{Segment: 7, Link: route.Hash{7}},
	}
	s.proof = s.prove(t, s.seal)
	s.receiver = route.Receiver{Network: "net", Source: "port", Destination: "bank", Cursor: cursor, Root: s.root}
	return s
}

func (s *shipment) encode() []byte { return route.EncodeDelivery(s.start.Link, s.bodies, s.proof) }

func receive(receiver route.Receiver, verifiers *route.Verifiers, encoded []byte) (route.Intake, error) {
	delivery, err := route.DecodeDelivery(encoded)
	if err != nil {
		return route.Intake{}, err
	}
	return receiver.Check(verifiers, delivery)
}
