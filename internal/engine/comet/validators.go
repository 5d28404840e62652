package comet

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/txn"
)

// validatorKeys is the validator keys that a node has found in its directory since it started.
type validatorKeys struct {
	dir  string
	keys map[address]crypto.Signer
	read map[string]bool
	// outside is nil for a reader that is no running node. It then takes a signer's keys untried.
	outside *outsideKeys
	// proofs is what prove last gave.
	proofs [][]byte
}

func newValidatorKeys(dir string) *validatorKeys {
	return &validatorKeys{dir: dir, keys: map[address]crypto.Signer{}, read: map[string]bool{}}
}

// refresh reads the files that are new, and waits for no signer. With an error it still keeps those that it could read.
func (k *validatorKeys) refresh() error { return errors.Join(k.readNew(ended)...) }

var ended = func() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}()

// readNew waits until ctx ends for the signer of a key that is yet to be tried.
func (k *validatorKeys) readNew(ctx context.Context) (failures []error) {
	entries, err := os.ReadDir(k.dir)
	if err != nil {
		failures = append(failures, err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".key" || k.read[entry.Name()] {
			continue
		}
		path := filepath.Join(k.dir, entry.Name())
		key, err := signer.Load(path)
		if outside, is := key.(*signer.Key); is && k.outside != nil {
			key, err = k.outside.proved(ctx, path, outside)
		}
		if err != nil {
			failures = append(failures, err)
			continue
		}
		k.add(key)
		k.read[entry.Name()] = true
	}
	return failures
}

// readAfresh is safe for any goroutine. The seating logs what cannot be read.
func (k *validatorKeys) readAfresh() *validatorKeys {
	ctx, cancel := context.WithTimeout(context.Background(), lateSignature)
	defer cancel()
	held := newValidatorKeys(k.dir)
	held.outside = k.outside
	held.readNew(ctx)
	return held
}

func (k *validatorKeys) add(key crypto.Signer) {
	k.keys[bft.AddressOf(key.Public().(ed25519.PublicKey))] = key
}

// prove shows that this node, whose own key is given, has each of the keys.
func (k *validatorKeys) prove(own ed25519.PrivateKey) [][]byte {
	if len(k.proofs) != len(k.keys) {
		k.proofs = nil
		for _, key := range k.keys {
			if outside, is := key.(*outsideKey); is {
				k.proofs = append(k.proofs, *outside.proof.Load())
			} else {
				k.proofs = append(k.proofs, identity.ProvePossession(key.(ed25519.PrivateKey), identity.Public(own)))
			}
		}
	}
	return k.proofs
}

// heldValidators proves that a node has the key with which it signs, and those that it can now read in its directory.
// After its own proofs come those that the other nodes have given it.
func (s *shared) heldValidators() (*memberv1.ValidatorsResponse, error) {
	c, held := s.cfg, s.keys.readAfresh()
	if key := s.seatedKey(); key != nil {
		held.add(key)
	}
	response := &memberv1.ValidatorsResponse{
		Proofs: append(held.prove(c.Key), c.keptProofs()...), ConsensusAddress: c.self().ConsensusAddress,
	}
	for _, key := range held.keys {
		response.Keys = append(response.Keys, key.Public().(ed25519.PublicKey))
	}
	return response, nil
}

func (k *validatorKeys) find(public ed25519.PublicKey) crypto.Signer {
	return k.keys[bft.AddressOf(public)]
}

func (k *validatorKeys) addresses() []address { return slices.Sorted(maps.Keys(k.keys)) }

// checkRotations refuses batches that would hand the ledger to validators who could not make its next block, since
// nothing could then undo that. It goes by what peers have shown, so it decides cuts and votes, and is no part of
// execution. What the broker will refuse, it lets through.
func (b *ballot) checkRotations(batches ...*txn.Tx) error {
	for _, tx := range batches {
		for _, root := range rotationsIn(tx) {
			if root.Kind != attest.Kind || b.cfg.Verifiers.CheckRoot(root) != nil {
				continue
			}
			set := quorum.Validators(root.Data)
			if held, needed := b.signers(set), quorum.Threshold(len(set)); held < needed {
				return fmt.Errorf("running nodes hold %d of a rotation's %d keys, and a block needs %d", held, len(set),
					needed)
			}
		}
	}
	return nil
}

// signers counts the validators of a set as which this node and the connected ones could sign. Each signs as one.
func (b *ballot) signers(set []ed25519.PublicKey) int {
	seated := map[int]bool{}
	seat := func(holds func(ed25519.PublicKey) bool) {
		if at := slices.IndexFunc(set, holds); at >= 0 {
			seated[at] = true
		}
	}
	seat(func(key ed25519.PublicKey) bool { return b.keys.find(key) != nil })
	for i := range *b.places.Load() {
		p, connected := b.core.Heard(i)
		if !connected {
			continue
		}
		seat(func(key ed25519.PublicKey) bool {
			return slices.ContainsFunc(p.Keys, func(held []byte) bool { return address(held) == bft.AddressOf(key) })
		})
	}
	return len(seated)
}
