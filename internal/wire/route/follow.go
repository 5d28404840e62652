package route

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
)

// Trust is what a verifier knows beforehand about a ledger.
type Trust struct {
	Network, Ledger string
	// Root is any that the ledger had up to the claim.
	Root TrustRoot
	// Passed has the roots that Follow has left behind, each with its attestation of the next.
	Passed []Credential
}

// Follow checks the encoded Proof of a claim against the root that the rotations, encoded Proofs too, lead to.
// It leaves that root in t.
func (t *Trust) Follow(verifiers *Verifiers, rotations [][]byte, topic Topic, encoded []byte) (Claim, error) {
	var rotatedAt uint64
	for _, rotation := range rotations {
		claim, err := t.check(verifiers, RotationTopic, rotation)
		if err != nil && rotatedAt == 0 {
			continue // it is from before the trusted root's time
		}
		if err != nil || claim.Height <= rotatedAt {
			return Claim{},
				fmt.Errorf("the rotation after height %d is not attested by the validators of its time", rotatedAt)
		}
		t.Passed = append(t.Passed, Credential{t.Root, ReadProof(new(codec.NewReader(rotation))).Attestation})
		if t.Root, err = DecodeTrustRoot(claim.Value); err != nil {
			return Claim{}, fmt.Errorf("the rotation at height %d: %w", claim.Height, err)
		}
		rotatedAt = claim.Height
	}
	claim, err := t.check(verifiers, topic, encoded)
	if err == nil && rotatedAt > 0 && claim.Height <= rotatedAt {
		err = fmt.Errorf("block %d is from before its validators took over, after block %d", claim.Height, rotatedAt)
	}
	return claim, err
}

func (t *Trust) check(verifiers *Verifiers, topic Topic, encoded []byte) (Claim, error) {
	r := codec.NewReader(encoded)
	proof := ReadProof(&r)
	claim, err := DecodeClaim(topic, proof.Statement)
	if err := errors.Join(r.Done(), err); err != nil {
		return Claim{}, err
	}
	if claim.Network != t.Network || claim.Ledger != t.Ledger {
		return Claim{}, fmt.Errorf("it is of ledger %.64q in network %.64q", claim.Ledger, claim.Network)
	}
	_, err = verifiers.Check(t.Root, proof)
	return claim, err
}

// Advance moves t.Root along those of some rotations, encoded Proofs, that lead on from it after a height. It returns
// the height of the last that it took, or the one given.
func (t *Trust) Advance(verifiers *Verifiers, after uint64, untrusted [][]byte) uint64 {
	for _, rotation := range untrusted {
		if claim := ClaimOfRotation(rotation); claim.Height <= after {
			continue
		}
		claim, err := t.check(verifiers, RotationTopic, rotation)
		root, malformed := DecodeTrustRoot(claim.Value)
		if err != nil || malformed != nil || root.Kind != t.Root.Kind {
			break
		}
		t.Root, after = root, claim.Height
	}
	return after
}

// ClaimOfRotation returns what an encoded Proof of a rotation says, unchecked. It is zero if that is malformed.
func ClaimOfRotation(rotation []byte) Claim {
	r := codec.NewReader(rotation)
	claim, _ := DecodeClaim(RotationTopic, ReadProof(&r).Statement)
	return claim
}
