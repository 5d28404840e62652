// Package proof exports one call's outcome or verdict with the evidence for it, and checks that evidence offline.
//
// A block commits to the tree of the outcomes that it applied, and to any change of validators. So
// a proof leads from a trust root, through each later rotation, to one outcome record, and shows no
// other call. Whoever exported it is trusted for nothing.
package proof

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// Format names the encoding of a Proof.
	Format = "ferry/proof/v2"
	// VerdictFormat is for a Proof of the destination's verdict.
	VerdictFormat = "ferry/verdict/v1"
	// unsaltedFormat is for an outcome that was applied under rules version 1.
	unsaltedFormat = "ferry/proof/v1"
)

// Proof is the content of a proof file. It has no readable copy of the outcome, since a reader might believe it
// unchecked.
type Proof struct {
	Format string `json:"format"`
	// Ledger's trust root checks the proof. It is the source for an outcome, and the destination for a verdict.
	Ledger string `json:"ledger"`
	// Rotations are route.Proofs of the ledger's rotations before the outcome, oldest first.
	Rotations [][]byte `json:"rotations"`
	// Outcomes or Verdicts is the route.Proof of the block's tree, and Path leads from Salt and Record to its root.
	Outcomes []byte `json:"outcomes,omitempty"`
	Verdicts []byte `json:"verdicts,omitempty"`
	Path     []byte `json:"path"`
	Salt     []byte `json:"salt,omitempty"`
	Record   []byte `json:"record"`
	// Parent, if it is disclosed, is the salted parent whose hash is in Record.
	Parent []byte `json:"parent,omitempty"`
	// Salts, by ID, let a file be checked against a document that the record names. An erased one has none.
	Salts map[string][]byte `json:"salts,omitempty"`
}

// Trust is what the verifier knows beforehand about the proof's ledger.
type Trust = route.Trust

// Proven is an outcome that the source ledger's validators finalized.
type Proven struct {
	event.Outcome
	Block
	// Parent is nil unless the proof discloses it.
	Parent *ferryv1.Parent
}

// Block is where and when a proven record was made.
type Block struct {
	Height uint64
	Time   time.Time
	// Root is the one that attested it.
	Root route.TrustRoot
	// Rotations lead there from the trusted root.
	Rotations []route.Credential
}

// Sent reports whether the call had this payload, or a deal's legs these.
func (p *Proven) Sent(payloads ...[]byte) bool {
	op := txn.Op{Peer: contract.Address{Ledger: p.Peer, Service: p.Pair.To}, Lane: p.Pair.Lane}
	switch {
	case p.Deal == nil && len(payloads) == 1:
		op.Body = payloads[0]
	case p.Deal != nil && len(payloads) == len(p.Deal.Legs):
		legs := p.Deal.Deal().Legs
		for i := range legs {
			legs[i].Payload = payloads[i]
		}
		op.SetLegs(legs)
		op.Terms = p.Deal.CopyOfTerms()
	default:
		return false
	}
	op.Attachments = p.Attachments
	return op.ContentDigest() == p.Digest
}

// Verify returns the outcome only if the proof leads to it from the trusted root.
func Verify(verifiers *route.Verifiers, trusted Trust, untrusted *Proof) (*Proven, error) {
	topic := route.OutcomesTopic
	switch {
	case untrusted.Format == Format && len(untrusted.Salt) == route.SaltBytes:
	case untrusted.Format == unsaltedFormat && len(untrusted.Salt) == 0:
		topic = route.UnsaltedOutcomesTopic
	default:
		return nil, fmt.Errorf("the format is %.40q with %d bytes of salt, not %s with %d", untrusted.Format,
			len(untrusted.Salt), Format, route.SaltBytes)
	}
	block, err := untrusted.checkRecord(verifiers, trusted, topic, untrusted.Outcomes)
	if err != nil {
		return nil, err
	}
	record := codec.NewReader(untrusted.Record)
	proven := &Proven{Outcome: event.ReadOutcome(&record), Block: block}
	if len(untrusted.Parent) > 0 {
		hash := sha256.Sum256(untrusted.Parent)
		if len(untrusted.Parent) < route.SaltBytes || !bytes.Equal(hash[:], proven.Outcome.Parent) {
			return nil, errors.New("the call did not have this parent")
		}
		parent := codec.NewReader(untrusted.Parent[route.SaltBytes:])
		parent.Bool() // Whether it was incoming.
		if err := checkNames(event.ReadPlace(&parent)); err != nil {
			return nil, err
		}
		proven.Parent = event.ParentOf(trusted.Ledger, untrusted.Parent[route.SaltBytes:])
	}
	if err := cmp.Or(record.Done(), checkNames(proven.Place)); err != nil {
		return nil, err
	}
	if d := proven.Deal; d != nil && (d.Source.Ledger != trusted.Ledger || d.Place(0) != proven.Place) {
		return nil, errors.New("its record has another call's deal")
	}
	return proven, nil
}

// checkRecord checks that the record is in the tree of a statement on the topic.
func (p *Proof) checkRecord(
	verifiers *route.Verifiers, trusted Trust, topic route.Topic, statement []byte,
) (Block, error) {
	value, block, err := checkClaim(verifiers, trusted, p.Rotations, topic, statement)
	if err != nil {
		return Block{}, fmt.Errorf("its block: %w", err)
	}
	path := codec.NewReader(p.Path)
	root := merkle.ReadPath(&path).Root(slices.Concat(p.Salt, p.Record))
	if path.Done() != nil || !bytes.Equal(root[:], value) {
		return Block{}, fmt.Errorf("block %d does not have this record", block.Height)
	}
	return block, nil
}

// checkClaim returns the value of a claim on the topic, if the rotations lead to the root that attests it.
func checkClaim(
	verifiers *route.Verifiers, trusted Trust, rotations [][]byte, topic route.Topic, statement []byte,
) (value []byte, _ Block, _ error) {
	claim, err := trusted.Follow(verifiers, rotations, topic, statement)
	if err != nil {
		return nil, Block{}, err
	}
	attested, err := verifiers.Attested(trusted.Root, route.ReadProof(new(codec.NewReader(statement))).Attestation)
	return claim.Value, Block{claim.Height, time.UnixMilli(attested.TimeMs).UTC(), trusted.Root, trusted.Passed}, err
}

// checkNames refuses names that no broker records. A ledger's validators can sign any bytes, and a reader who is shown
// them could take the call for another ledger's.
func checkNames(place event.Place) error {
	for _, name := range []string{place.Peer, place.Pair.From, place.Pair.To} {
		if !route.ValidName(name) {
			return fmt.Errorf("its record has %.80q, which cannot be a name", name)
		}
	}
	return nil
}
