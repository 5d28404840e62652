package catchup

import (
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// A Succession says which validators attested a block. It goes by the ledger's own history, and never by a machine's
// files or by the set that is in office now.
//
// They are those of the last rotation before the block. Validators that a generation.Reseating has seated may also
// attest its block, and the generation.MostUnattested before it, whose attestations may be lost or never made. So may
// generation.Nobody. A reseating names its own validators, so it counts only in a block that hashes have already shown
// to be the ledger's.
type Succession struct {
	Verifiers *route.Verifiers
	// Genesis attests the first block. Registry is that of a proved state, or nil if there is none.
	Genesis  route.TrustRoot
	Registry *registry.Registry
	// Proved returns at least the statements of one of the ledger's blocks. It may return nil for one that has no
	// rotation, and is not asked for one that the Registry does not list.
	Proved func(height uint64) (*ledgerv1.Block, error)
}

// RootAt returns the validators in office at a block, up to the one after the state.
func (s Succession) RootAt(height uint64) (route.TrustRoot, error) {
	if s.Registry == nil {
		return s.Genesis, nil
	}
	earlier, _ := slices.BinarySearch(s.Registry.Rotations, height)
	switch earlier {
	case len(s.Registry.Rotations):
		return s.Registry.Root, nil
	case 0:
		return s.Genesis, nil
	}
	rotation, err := s.Proved(s.Registry.Rotations[earlier-1])
	if err != nil {
		return route.TrustRoot{}, err
	}
	return RootAfter(rotation, route.TrustRoot{})
}

// Verify checks the attestation of a block up to the state. The caller proves the block itself.
func (s Succession) Verify(record *ledgerv1.Block) error {
	root, unknown := s.RootAt(record.GetHeight()) // A reseating needs none.
	err := s.verifyFrom(root, record.GetHeight(), []*ledgerv1.Block{record})
	if err != nil && unknown != nil {
		return unknown
	}
	return err
}

// verifyFrom is Verify for consecutive blocks, given the validators in office at the first.
func (s Succession) verifyFrom(inOffice route.TrustRoot, first uint64, proved []*ledgerv1.Block) error {
	elsewhere := s.rotation
	s.Registry, s.Proved = nil, func(height uint64) (*ledgerv1.Block, error) {
		if at := height - first; at < uint64(len(proved)) {
			return proved[at], nil
		}
		return elsewhere(height)
	}
	return s.follow(inOffice, first, proved)
}

// follow checks that the records are of consecutive blocks from first on, each attested by the validators of its time.
// It heeds a rotation among them once that is attested, and no reseating but those that Proved gives.
func (s Succession) follow(inOffice route.TrustRoot, first uint64, untrusted []*ledgerv1.Block) error {
	for i, record := range untrusted {
		height := first + uint64(i)
		attested, err := s.Attested(inOffice, height, record.GetAttestation())
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if record.GetHeight() != height || attested.Height != height ||
			attested.Commitment != event.CommitmentOf(record) {
			return fmt.Errorf("block %d is not what its validators attested", height)
		}
		if inOffice, err = RootAfter(record, inOffice); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	return nil
}

// Attested returns what an attestation says, if it is by validators that may attest the block at a height.
func (s Succession) Attested(inOffice route.TrustRoot, height uint64, untrusted []byte) (route.Attested, error) {
	attested, failure := s.Verifiers.Attested(inOffice, untrusted)
	// One order may follow another before any validator has run.
	for at, passed := height, 0; failure != nil && passed <= generation.MostUnattested; at++ {
		block, err := s.rotation(at)
		if err != nil {
			return attested, errors.Join(failure, err)
		}
		seated, reseated := generation.ReseatedBy(block)
		if !reseated {
			passed++
		} else if attested, failure = s.Verifiers.Attested(seated, untrusted); failure != nil && at > height {
			attested, failure = s.Verifiers.Attested(generation.Nobody(), untrusted)
		}
	}
	return attested, failure
}

func (s Succession) rotation(height uint64) (*ledgerv1.Block, error) {
	if s.Registry != nil && !slices.Contains(s.Registry.Rotations, height) {
		return nil, nil
	}
	return s.Proved(height)
}

// RootAfter returns the validators in office after a block, given those that were before it.
func RootAfter(record *ledgerv1.Block, root route.TrustRoot) (route.TrustRoot, error) {
	at := slices.IndexFunc(record.GetStatements(), route.RotationTopic.Matches)
	if at < 0 {
		return root, nil
	}
	claim, err := route.DecodeClaim(route.RotationTopic, record.GetStatements()[at])
	if err != nil {
		return root, err
	}
	return route.DecodeTrustRoot(claim.Value)
}
