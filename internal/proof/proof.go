// Package proof exports one call's outcome with the evidence for it, and checks that evidence offline.
//
// A block commits to the tree of the outcomes that it applied, and to any change of validators. So
// a proof leads from a trust root, through each later rotation, to one outcome record, and shows no
// other call. Whoever exported it is trusted for nothing.
package proof

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/merkle"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/txn"
)

const (
	// Format names the encoding of a Proof.
	Format = "ferry/proof/v2"
	// unsaltedFormat is for an outcome that was applied under rules version 1.
	unsaltedFormat = "ferry/proof/v1"
)

// Proof is the content of a proof file. It has no readable copy of the outcome, since a reader might believe it unchecked.
type Proof struct {
	Format string `json:"format"`
	// Ledger is the call's source, whose trust root checks the proof.
	Ledger string `json:"ledger"`
	// Rotations are route.Proofs of the ledger's rotations before the outcome, oldest first.
	Rotations [][]byte `json:"rotations"`
	// Outcomes is the route.Proof of the block's tree of outcomes, and Path leads from Salt and Record to its root.
	Outcomes []byte `json:"outcomes"`
	Path     []byte `json:"path"`
	Salt     []byte `json:"salt,omitempty"`
	Record   []byte `json:"record"`
}

// Trust is what the verifier knows beforehand about the source ledger.
type Trust = route.Trust

// Proven is an outcome that the source ledger's validators finalized.
type Proven struct {
	event.Outcome
	Height uint64
}

// Sent reports whether the call had this payload.
func (p *Proven) Sent(payload []byte) bool {
	return txn.ContentDigest(contract.Address{Ledger: p.Peer, Service: p.Pair.To}, p.Pair.Lane, payload) == p.Digest
}

// Verify returns the outcome only if the proof leads to it from the trusted root.
func Verify(verifiers *route.Verifiers, trusted Trust, untrusted *Proof) (*Proven, error) {
	topic := route.OutcomesTopic
	switch {
	case untrusted.Format == Format && len(untrusted.Salt) == route.SaltBytes:
	case untrusted.Format == unsaltedFormat && len(untrusted.Salt) == 0:
		topic = route.UnsaltedOutcomesTopic
	default:
		return nil, fmt.Errorf("the format is %.40q with %d bytes of salt, not %s with %d", untrusted.Format, len(untrusted.Salt), Format, route.SaltBytes)
	}
	claim, err := trusted.Follow(verifiers, untrusted.Rotations, topic, untrusted.Outcomes)
	if err != nil {
		return nil, fmt.Errorf("the outcome's block: %w", err)
	}
	path, record := codec.NewReader(untrusted.Path), codec.NewReader(untrusted.Record)
	root, outcome := merkle.ReadPath(&path).Root(slices.Concat(untrusted.Salt, untrusted.Record)), event.ReadOutcome(&record)
	if path.Done() != nil || record.Done() != nil || string(root[:]) != string(claim.Value) {
		return nil, fmt.Errorf("block %d did not apply this outcome", claim.Height)
	}
	return &Proven{outcome, claim.Height}, nil
}
