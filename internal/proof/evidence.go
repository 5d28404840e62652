package proof

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/route"
)

// EvidenceFormat names the encoding of an Evidence.
const EvidenceFormat = "ferry/evidence/v1"

// ErrNoFreeze means that the file shows a delivery, and nothing shows that anyone was frozen for it.
var ErrNoFreeze = errors.New("the file holds no proof that a ledger froze its peer for this delivery")

// Evidence is the content of an evidence file: why one ledger froze another (R15).
type Evidence struct {
	Format string `json:"format"`
	// Ledger is the frozen one, whose trust root checks the Delivery.
	Ledger   string `json:"ledger"`
	Delivery []byte `json:"delivery"`
	// Freeze is the route.Proof of the destination's route.Freeze, and Rotations are those of the
	// destination before it. A freeze from before rules version 2 has neither.
	Freeze    []byte   `json:"freeze,omitempty"`
	Rotations [][]byte `json:"rotations,omitempty"`
	// Accusation is only the word of whoever made the file.
	Accusation Accusation `json:"accusation"`
}

// Accusation is what a ledger says of a delivery that it froze a peer for.
type Accusation struct {
	// Height and TimeMs are those of the block that froze the peer.
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_unix_ms"`
	Reason string `json:"reason"`
}

// ProveFreeze adds the destination's own statement of the freeze, if its block made one.
func (e *Evidence) ProveFreeze(ctx context.Context, destination Ledger) error {
	delivery, err := route.DecodeDelivery(e.Delivery)
	if err != nil {
		return err
	}
	digest := sha256.Sum256(delivery.Proof.Statement)
	_, e.Freeze, err = proveClaim(ctx, destination, e.Accusation.Height, func(statement []byte) bool {
		claim, notClaim := route.DecodeClaim(route.FreezeTopic, statement)
		freeze, notFreeze := route.DecodeFreeze(claim.Value)
		return notClaim == nil && notFreeze == nil && freeze.Seal == digest
	})
	if errors.Is(err, errNoStatement) {
		return nil
	}
	if err == nil {
		e.Rotations, err = proveRotations(ctx, destination, e.Accusation.Height)
	}
	return err
}

// VerifyDelivery returns the evidence's delivery and its block only if the frozen ledger's trusted root
// attests every byte of its segments. Any honest delivery passes, so this alone shows no freeze.
func VerifyDelivery(verifiers *route.Verifiers, trusted Trust, untrusted *Evidence) (*route.Delivery, route.Attested, error) {
	if untrusted.Format != EvidenceFormat {
		return nil, route.Attested{}, fmt.Errorf("the format is %.40q, not %s", untrusted.Format, EvidenceFormat)
	}
	delivery, err := route.DecodeDelivery(untrusted.Delivery)
	if err != nil {
		return nil, route.Attested{}, err
	}
	if seal := &delivery.Seal; seal.Network != trusted.Network || seal.Source != trusted.Ledger {
		return nil, route.Attested{}, fmt.Errorf("it is of ledger %.64q in network %.64q", seal.Source, seal.Network)
	}
	attested, err := verifiers.Check(trusted.Root, delivery.Proof)
	if err == nil {
		err = delivery.CheckChain()
	}
	if err != nil {
		return nil, route.Attested{}, err
	}
	return delivery, attested, nil
}

// VerifyFreeze returns the freeze and its height only if the proof leads from the destination's
// trusted root to a block that froze the seal's source for that very seal.
func VerifyFreeze(verifiers *route.Verifiers, trusted Trust, seal *route.Seal, untrusted *Evidence) (route.Freeze, uint64, error) {
	if len(untrusted.Freeze) == 0 {
		return route.Freeze{}, 0, ErrNoFreeze
	}
	claim, err := trusted.Follow(verifiers, untrusted.Rotations, route.FreezeTopic, untrusted.Freeze)
	if err != nil {
		return route.Freeze{}, 0, fmt.Errorf("the freeze's block: %w", err)
	}
	freeze, err := route.DecodeFreeze(claim.Value)
	if err != nil || freeze.Peer != seal.Source || freeze.Seal != sha256.Sum256(seal.Statement()) {
		return route.Freeze{}, 0, ErrNoFreeze
	}
	return freeze, claim.Height, nil
}
