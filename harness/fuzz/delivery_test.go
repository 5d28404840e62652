package fuzz

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// mustRefuse also fails on ErrFork, because bytes that a relay could make up must freeze nobody (R15).
func mustRefuse(t *testing.T, s *shipment, verifiers *route.Verifiers, encoded []byte, what string) {
	t.Helper()
	if _, err := receive(s.receiver, verifiers, encoded); err == nil || errors.Is(err, route.ErrFork) {
		t.Errorf("%s: got %v", what, err)
	}
}

// warm returns verifiers that remember the valid delivery, so that a careless cache would show.
func warm(t testing.TB, s *shipment) *route.Verifiers {
	t.Helper()
	verifiers := newVerifiers()
	if intake, err := receive(s.receiver, verifiers, s.encode()); err != nil || len(intake.Fresh) != 2 {
		t.Fatalf("the valid delivery gave %d segments and %v", len(intake.Fresh), err)
	}
	return verifiers
}

// R10, R12: no bit of a delivery is outside its hashes and signatures.
func TestEveryBitOfADeliveryCounts(t *testing.T) {
	s := newShipment(t)
	verifiers, valid := warm(t, s), s.encode()
	for at := range valid {
		for bit := range 8 {
			changed := slices.Clone(valid)
			changed[at] ^= 1 << bit
			mustRefuse(t, s, verifiers, changed, fmt.Sprintf("bit %d of byte %d", bit, at))
		}
		mustRefuse(t, s, verifiers, valid[:at], fmt.Sprintf("cut at byte %d", at))
		mustRefuse(t, s, verifiers, slices.Delete(slices.Clone(valid), at, at+1), fmt.Sprintf("without byte %d", at))
		// Where the byte is a small number, this is its longer encoding.
		mustRefuse(t, s, verifiers, slices.Replace(slices.Clone(valid), at, at+1, valid[at]|0x80, 0),
			fmt.Sprintf("padded byte %d", at))
	}
	mustRefuse(t, s, verifiers, append(valid, 0), "a trailing byte")
}

// R10, R12: each change is encoded afresh, with the hashes that a relay can redo, so that it gets past the decoder.
func TestEveryFieldOfADeliveryCounts(t *testing.T) {
	changeSeal := func(change func(*route.Seal)) func(*shipment) {
		return func(s *shipment) {
			change(&s.seal)
			s.proof.Statement = s.seal.Statement()
		}
	}
	changeMessage := func(position int, change func(*route.Message)) func(*shipment) {
		return func(s *shipment) {
			var messages []route.Message
			for r := codec.NewReader(s.bodies[1]); r.Len() > 0; {
				messages = append(messages, route.ReadMessage(&r))
			}
			change(&messages[position])
			s.bodies[1] = segment(messages...)
		}
	}
	// An attestation is a header of 35 bytes here, then each signer's position and signature.
	const header, vote = 35, 65
	changes := map[string]func(*shipment){
		"start link":      func(s *shipment) { s.start.Link[0]++ },
		"network":         changeSeal(func(seal *route.Seal) { seal.Network = "other" }),
		"source":          changeSeal(func(seal *route.Seal) { seal.Source = "other" }),
		"destination":     changeSeal(func(seal *route.Seal) { seal.Destination = "other" }),
		"head number":     changeSeal(func(seal *route.Seal) { seal.Head.Segment-- }),
		"head link":       changeSeal(func(seal *route.Seal) { seal.Head.Link[0]++ }),
		"ack number":      changeSeal(func(seal *route.Seal) { seal.Ack.Segment++ }),
		"ack link":        changeSeal(func(seal *route.Seal) { seal.Ack.Link[0]++ }),
		"kind":            changeMessage(0, func(m *route.Message) { m.Kind = route.Cancel }),
		"caller":          changeMessage(0, func(m *route.Message) { m.Pair.From = "other" }),
		"callee":          changeMessage(0, func(m *route.Message) { m.Pair.To = "other" }),
		"lane":            changeMessage(0, func(m *route.Message) { m.Pair.Lane++ }),
		"index":           changeMessage(0, func(m *route.Message) { m.Index++ }),
		"deadline":        changeMessage(0, func(m *route.Message) { m.DeadlineMs++ }),
		"payload":         changeMessage(0, func(m *route.Message) { m.Body = nil }),
		"verdict":         changeMessage(1, func(m *route.Message) { m.Reason = 0 }),
		"result":          changeMessage(1, func(m *route.Message) { m.Body = []byte("yes") }),
		"cancelled index": changeMessage(2, func(m *route.Message) { m.Index++ }),
		"next trust root": func(s *shipment) {
			s.bodies[2] = segment(route.Message{Kind: route.Rotation, Body: s.root.Encode()})
		},
		"known segment":    func(s *shipment) { s.bodies[0] = nil },
		"segment dropped":  func(s *shipment) { s.bodies = slices.Delete(s.bodies, 1, 2) },
		"segment added":    func(s *shipment) { s.bodies = append(s.bodies, nil) },
		"segments swapped": func(s *shipment) { s.bodies[1], s.bodies[2] = s.bodies[2], s.bodies[1] },
		"segments joined": func(s *shipment) {
			s.bodies[1], s.bodies[2] = nil, slices.Concat(s.bodies[1], s.bodies[2])
		},
		"no segments":      func(s *shipment) { s.start, s.bodies = s.seal.Head, nil },
		"path side":        func(s *shipment) { s.proof.Path.Left ^= 2 },
		"unused path side": func(s *shipment) { s.proof.Path.Left |= 4 },
		"path sibling":     func(s *shipment) { s.proof.Path.Siblings[1][0]++ },
		"path cut":         func(s *shipment) { s.proof.Path.Siblings = s.proof.Path.Siblings[:1] },
		"path extended":    func(s *shipment) { s.proof.Path.Siblings = append(s.proof.Path.Siblings, route.Hash{}) },
		"height":           func(s *shipment) { s.proof.Attestation[0]++ },
		"time":             func(s *shipment) { s.proof.Attestation[1]++ },
		"no attestation":   func(s *shipment) { s.proof.Attestation = nil },
		"no signers":       func(s *shipment) { s.proof.Attestation = s.proof.Attestation[:header] },
		"one signer short": func(s *shipment) { s.proof.Attestation = s.proof.Attestation[:header+2*vote] },
		"one signer twice": func(s *shipment) {
			copy(s.proof.Attestation[header+2*vote:], s.proof.Attestation[header+vote:])
		},
		"one signer extra": func(s *shipment) {
			s.proof.Attestation = append(s.proof.Attestation, s.proof.Attestation[header:][:vote]...)
		},
		"signer renamed":     func(s *shipment) { s.proof.Attestation[header+2*vote]++ },
		"other validators":   func(s *shipment) { s.proof = newValidators(20, 4).prove(t, s.seal) },
		"a set of its own":   func(s *shipment) { s.proof = newValidators(1, 3).prove(t, s.seal) },
		"next validators":    func(s *shipment) { s.proof = newValidators(9, 1).prove(t, s.seal) },
		"another block":      func(s *shipment) { s.proof.Attestation = s.attest(t, route.Hash{1}) },
		"zero commitment":    func(s *shipment) { s.proof.Attestation = s.attest(t, route.Hash{}) },
		"block with no seal": func(s *shipment) { s.proof.Attestation = s.attest(t, route.Commit(nil).Root()) },
	}
	for name, change := range changes {
		s := newShipment(t)
		verifiers, valid := warm(t, s), s.encode()
		if change(s); bytes.Equal(s.encode(), valid) {
			t.Errorf("%s: the test changed nothing", name)
		}
		mustRefuse(t, s, verifiers, s.encode(), name)

		if head := follow(s.start, s.bodies...); len(s.bodies) > 0 && head.Link != newShipment(t).seal.Head.Link {
			changeSeal(func(seal *route.Seal) { seal.Head = head })(s)
			mustRefuse(t, s, verifiers, s.encode(), name+", with the seal hashed again")
		}
	}
}

func TestEmptyAndZeroTrustRootsVerifyNothing(t *testing.T) {
	s := newShipment(t)
	// Under the identity point as a key, the identity point with a zero scalar signs every message.
	identity := append([]byte{1}, make([]byte, 31)...)
	headerOnly := s.proof.Attestation[:35:35]
	for name, root := range map[string]route.TrustRoot{
		"zero value": {}, "no keys": {Kind: quorum.Kind}, "zero key": {Kind: quorum.Kind, Data: make([]byte, 32)},
		"identity key":  {Kind: quorum.Kind, Data: identity},
		"one key twice": {Kind: quorum.Kind, Data: bytes.Repeat(s.root.Data[:32], 2)},
	} {
		if newVerifiers().CheckRoot(root) == nil {
			t.Errorf("%s: the root can be registered", name)
		}
		if len(root.Data) > 0 {
			continue
		}
		s.receiver.Root = root
		for _, s.proof.Attestation = range [][]byte{nil, headerOnly, append(headerOnly, make([]byte, 65)...)} {
			mustRefuse(t, s, newVerifiers(), s.encode(), name)
		}
	}
}

func FuzzDelivery(f *testing.F) {
	s := newShipment(f)
	verifiers := warm(f, s)
	f.Add(s.encode())
	f.Add(route.EncodeDelivery(s.receiver.Cursor.Link, s.bodies[1:], s.proof))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		delivery, err := route.DecodeDelivery(encoded)
		if err != nil {
			return
		}
		mustMatch(t, encoded, route.EncodeDelivery(delivery.Start.Link, delivery.Bodies, delivery.Proof))
		intake, err := s.receiver.Check(verifiers, delivery)
		if errors.Is(err, route.ErrFork) {
			t.Fatal("made-up bytes passed for a fork")
		}
		if err == nil && (delivery.Seal != s.seal || !slices.EqualFunc(intake.Fresh, s.bodies[1:], bytes.Equal)) {
			t.Fatalf("accepted %+v with segments %x", delivery.Seal, intake.Fresh)
		}
	})
}

func FuzzAttestation(f *testing.F) {
	set, commitment := newValidators(1, 4), route.Hash{5}
	valid := set.attest(f, commitment)
	f.Add(set.root.Data, valid)
	f.Fuzz(func(t *testing.T, root, attestation []byte) {
		if (quorum.Verifier{}).CheckRoot(root) != nil {
			return
		}
		if _, err := (quorum.Verifier{}).Verify(root, attestation); err == nil &&
			(!bytes.Equal(root, set.root.Data) || !bytes.Equal(attestation, valid)) {
			t.Fatal("accepted an attestation that nobody signed")
		}
	})
}
