package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// signer is the ledger's validators. It signs no block that the watermark does not cover.
type signer struct {
	load      func() ([]ed25519.PrivateKey, error)
	watermark *watermark.File

	mu sync.Mutex
	// keys holds a quorum of each root that was adopted, by the root's data.
	keys map[string][]ed25519.PrivateKey
}

func openSigner(config *Config, unused bool) (*signer, error) {
	file, err := watermark.Open(config.Disk, config.Watermark, unused)
	if errors.Is(err, fs.ErrNotExist) && !unused {
		return nil, fmt.Errorf("its data holds blocks but its watermark is missing, so nothing shows that the data "+
			"is the latest; "+
			"put back the watermark that was kept with the validator keys: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return &signer{load: config.Validators, watermark: file, keys: map[string][]ed25519.PrivateKey{}}, nil
}

// adopt succeeds if this process holds the keys of a quorum of the root, which it then keeps.
func (s *signer) adopt(root route.TrustRoot) error {
	_, err := s.quorumOf(root)
	return err
}

// succeed is adopt for a rotation, which must name only keys that this process holds.
func (s *signer) succeed(root route.TrustRoot) error {
	keys, err := s.quorumOf(root)
	if validators := len(quorum.Validators(root.Data)); err == nil && len(keys) < validators {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.keys, string(root.Data)) // so that the next try finds the keys that were added meanwhile
		return fmt.Errorf("the ledger holds the keys of %d of the %d validators; add the rest to its key directory",
			len(keys), validators)
	}
	return err
}

func (s *signer) quorumOf(root route.TrustRoot) ([]ed25519.PrivateKey, error) {
	if root.Kind != quorum.Kind {
		return nil, fmt.Errorf("a simulated ledger's trust root is of kind %s, not %.64q", quorum.Kind, root.Kind)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if keys := s.keys[string(root.Data)]; keys != nil {
		return keys, nil
	}
	loaded, err := s.load()
	if err != nil {
		return nil, fmt.Errorf("load the validator keys: %w", err)
	}
	held := make(map[string]ed25519.PrivateKey, len(loaded))
	for _, key := range loaded {
		held[string(key.Public().(ed25519.PublicKey))] = key
	}
	validators := quorum.Validators(root.Data)
	var keys []ed25519.PrivateKey
	for _, validator := range validators {
		if key, ok := held[string(validator)]; ok {
			keys = append(keys, key)
		}
	}
	if need := quorum.Threshold(len(validators)); len(keys) < need {
		return nil, fmt.Errorf("the ledger holds the keys of %d of the %d validators and needs %d; add the rest to "+
			"its key directory", len(keys), len(validators), need)
	}
	s.keys[string(root.Data)] = keys
	return keys, nil
}

// sign completes a committed record. Until then its attestation field holds the trust root that is
// to sign it, so that a crash between the two leaves nothing to guess.
//
// A record below the watermark is signed again without moving it. The caller has checked that the
// marked block is in the same log, and Ed25519 repeats its signatures exactly.
func (s *signer) sign(record *ledgerv1.Block) error {
	root, err := route.DecodeTrustRoot(record.GetAttestation())
	if err != nil {
		return err
	}
	keys, err := s.quorumOf(root)
	if err != nil {
		return err
	}
	header := headerOf(record)
	if header.Height >= s.watermark.Mark().Height {
		if err := s.watermark.Advance(markOf(header)); err != nil {
			return fmt.Errorf("advance the watermark: %w", err)
		}
	}
	record.Attestation, err = quorum.Attest(root, keys, header)
	return err
}

func headerOf(record *ledgerv1.Block) quorum.Header {
	return quorum.Header{
		Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(),
		Commitment: event.CommitmentOf(record),
	}
}

func markOf(header quorum.Header) watermark.Mark {
	encoded := codec.AppendUints(header.Commitment[:], uint64(header.TimeMs))
	return watermark.Mark{Height: header.Height, Digest: sha256.Sum256(encoded)}
}
