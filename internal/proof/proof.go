// Package proof exports one call's outcome with the evidence for it, and checks that evidence offline.
//
// A block commits to the tree of the outcomes that it applied, and to any change of validators. So
// a proof leads from a trust root, through each later rotation, to one outcome record, and shows no
// other call. Whoever exported it is trusted for nothing.
package proof

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/merkle"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/txn"
)

// Format names the encoding of a Proof.
const Format = "ferry/proof/v1"

// Proof is the content of a proof file. It has no readable copy of the outcome, since a reader might believe it unchecked.
type Proof struct {
	Format string `json:"format"`
	// Ledger is the call's source, whose trust root checks the proof.
	Ledger string `json:"ledger"`
	// Rotations are route.Proofs of the ledger's rotations before the outcome, oldest first.
	Rotations [][]byte `json:"rotations"`
	// Outcomes is the route.Proof of the block's tree of outcomes, and Path leads from Record to its root.
	Outcomes []byte `json:"outcomes"`
	Path     []byte `json:"path"`
	Record   []byte `json:"record"`
}

// Trust is what the verifier knows beforehand about the source ledger.
type Trust struct {
	Network, Ledger string
	// Root is any that the ledger had up to the outcome.
	Root route.TrustRoot
}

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
	if untrusted.Format != Format {
		return nil, fmt.Errorf("the format is %.40q, not %s", untrusted.Format, Format)
	}
	claim, err := trusted.follow(verifiers, untrusted.Rotations, route.OutcomesTopic, untrusted.Outcomes)
	if err != nil {
		return nil, fmt.Errorf("the outcome's block: %w", err)
	}
	path, record := codec.NewReader(untrusted.Path), codec.NewReader(untrusted.Record)
	root, outcome := merkle.ReadPath(&path).Root(untrusted.Record), event.ReadOutcome(&record)
	if path.Done() != nil || record.Done() != nil || string(root[:]) != string(claim.Value) {
		return nil, fmt.Errorf("block %d did not apply this outcome", claim.Height)
	}
	return &Proven{outcome, claim.Height}, nil
}

// follow checks a claim against the root that the rotations lead to.
func (t Trust) follow(verifiers *route.Verifiers, rotations [][]byte, topic route.Topic, encoded []byte) (route.Claim, error) {
	var rotatedAt uint64
	for _, rotation := range rotations {
		claim, err := t.check(verifiers, route.RotationTopic, rotation)
		if err != nil && rotatedAt == 0 {
			continue // it is from before the trusted root's time
		}
		if err != nil || claim.Height <= rotatedAt {
			return route.Claim{}, fmt.Errorf("the rotation after height %d is not attested by the validators of its time", rotatedAt)
		}
		if t.Root, err = route.DecodeTrustRoot(claim.Value); err != nil {
			return route.Claim{}, fmt.Errorf("the rotation at height %d: %w", claim.Height, err)
		}
		rotatedAt = claim.Height
	}
	claim, err := t.check(verifiers, topic, encoded)
	if err == nil && claim.Height <= rotatedAt {
		err = fmt.Errorf("block %d is from before its validators took over, after block %d", claim.Height, rotatedAt)
	}
	return claim, err
}

func (t Trust) check(verifiers *route.Verifiers, topic route.Topic, encoded []byte) (route.Claim, error) {
	r := codec.NewReader(encoded)
	proof := route.ReadProof(&r)
	claim, err := route.DecodeClaim(topic, proof.Statement)
	if err := errors.Join(r.Done(), err); err != nil {
		return route.Claim{}, err
	}
	if claim.Network != t.Network || claim.Ledger != t.Ledger {
		return route.Claim{}, fmt.Errorf("it is of ledger %.64q in network %.64q", claim.Ledger, claim.Network)
	}
	_, err = verifiers.Check(t.Root, proof)
	return claim, err
}
