package proof

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// EvidenceFormat names the encoding of an Evidence.
const EvidenceFormat = "ferry/evidence/v1"

// ErrNoFreeze means that the file shows a delivery, and nothing shows that anyone was frozen for it.
var ErrNoFreeze = errors.New("the file holds no proof that a ledger froze its peer for this delivery")

// Evidence is the content of an evidence file: why one ledger froze another (R15).
type Evidence struct {
	Format string `json:"format"`
	// Ledger is the frozen one, whose trust root checks the seal.
	Ledger string `json:"ledger"`
	// A file has one of these: the route.Proof of the delivery's seal, or the whole Delivery in the clear.
	Seal     []byte `json:"seal,omitempty"`
	Delivery []byte `json:"delivery,omitempty"`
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
	// Reason may name services.
	Reason string `json:"reason,omitempty"`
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

// Redact leaves only the delivery's seal, which proves the freeze and shows nothing of any call (R18).
func (e *Evidence) Redact() error {
	delivery, err := route.DecodeDelivery(e.Delivery)
	if err == nil {
		e.Seal, e.Delivery, e.Accusation.Reason = delivery.Proof.Append(nil), nil, ""
	}
	return err
}

// Sealed is what the frozen ledger's validators attested.
type Sealed struct {
	route.Seal
	Block route.Attested
	// Start is the place before the delivery's segments, if the file has those.
	Start *route.Cursor
}

// VerifySeal succeeds only if the frozen ledger's trusted root attests the evidence's seal, and every byte
// of any segments that it has. Any honest seal passes, so this alone shows no freeze.
func VerifySeal(verifiers *route.Verifiers, trusted Trust, untrusted *Evidence) (*Sealed, error) {
	if untrusted.Format != EvidenceFormat {
		return nil, fmt.Errorf("the format is %.40q, not %s", untrusted.Format, EvidenceFormat)
	}
	proof, start, err := untrusted.sealProof()
	if err != nil {
		return nil, err
	}
	seal, err := route.DecodeSeal(proof.Statement)
	if err != nil {
		return nil, err
	}
	if seal.Network != trusted.Network || seal.Source != trusted.Ledger {
		return nil, fmt.Errorf("it is of ledger %.64q in network %.64q", seal.Source, seal.Network)
	}
	attested, err := verifiers.Check(trusted.Root, proof)
	if err != nil {
		return nil, err
	}
	return &Sealed{seal, attested, start}, nil
}

func (e *Evidence) sealProof() (proof route.Proof, start *route.Cursor, err error) {
	if len(e.Delivery) == 0 {
		r := codec.NewReader(e.Seal)
		proof = route.ReadProof(&r)
		return proof, nil, r.Done()
	}
	if len(e.Seal) > 0 {
		return proof, nil, errors.New("the file has both a seal and a delivery")
	}
	delivery, err := route.DecodeDelivery(e.Delivery)
	if err != nil {
		return proof, nil, err
	}
	return delivery.Proof, &delivery.Start, delivery.CheckChain()
}

// ProvenFreeze is a freeze that the destination's validators finalized.
type ProvenFreeze struct {
	route.Freeze
	Block
}

// VerifyFreeze returns the freeze only if the proof leads from the destination's trusted root to a block that
// froze the seal's source for that very seal.
func VerifyFreeze(
	verifiers *route.Verifiers, trusted Trust, seal *route.Seal, untrusted *Evidence,
) (*ProvenFreeze, error) {
	if len(untrusted.Freeze) == 0 {
		return nil, ErrNoFreeze
	}
	value, block, err := checkClaim(verifiers, trusted, untrusted.Rotations, route.FreezeTopic, untrusted.Freeze)
	if err != nil {
		return nil, fmt.Errorf("the freeze's block: %w", err)
	}
	freeze, err := route.DecodeFreeze(value)
	if err != nil || freeze.Peer != seal.Source || freeze.Seal != sha256.Sum256(seal.Statement()) {
		return nil, ErrNoFreeze
	}
	return &ProvenFreeze{freeze, block}, nil
}
