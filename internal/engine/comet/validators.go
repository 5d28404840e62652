package comet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"

	attest "tidewater.example/ferry/internal/attest/comet"
	"tidewater.example/ferry/internal/attest/quorum"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/txn"
)

// validatorKeys is the validator keys that a node has found in its directory since it started.
type validatorKeys struct {
	dir string
	// keys is replaced and never edited, because the signer shares it.
	keys map[address]crypto.PrivKey
	read map[string]bool
}

// refresh reads the files that are new. With an error it still keeps those that it could read.
func (k *validatorKeys) refresh() error {
	entries, err := os.ReadDir(k.dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".key" || k.read[entry.Name()] {
			continue
		}
		key, keyErr := identity.LoadKey(filepath.Join(k.dir, entry.Name()))
		if keyErr != nil {
			err = errors.Join(err, keyErr)
			continue
		}
		private := cmted25519.PrivKey(key)
		keys := map[address]crypto.PrivKey{address(private.PubKey().Address()): private}
		maps.Copy(keys, k.keys)
		k.keys, k.read[entry.Name()] = keys, true
	}
	return err
}

func addresses(root route.TrustRoot) []address {
	var all []address
	for _, validator := range attest.Validators(root.Data) {
		all = append(all, address(validator.Address))
	}
	return all
}

// seat tells the signer who signs the block after this height, and which keys this node now has.
func (a *app) seat(height int64, signers route.TrustRoot) {
	if err := a.keyring.refresh(); err != nil {
		a.log.Error("cannot read every validator key", "error", err)
	}
	validators := addresses(signers)
	seated := a.signer.advance(height, validators, a.keyring.keys)
	if seated != a.seated || !signers.Equal(a.signers) {
		a.cfg.Logger.Info("validator set", "from_height", height+1, "validators", len(validators), "member", seated)
	}
	a.signers, a.seated = signers, seated
}

// checkRotations refuses a batch that would hand the ledger to validators who could not make its
// next block, since nothing could then undo that. It goes by what peers have reported, so it is a
// proposer's choice and no part of execution. What the broker will refuse, it lets through.
func (a *app) checkRotations(tx *txn.Tx) error {
	if tx.Batch == nil {
		return nil
	}
	for i := range tx.Batch.Ops {
		op := &tx.Batch.Ops[i]
		if op.Kind != txn.Admin {
			continue
		}
		change, _, err := registry.DecodeChange(op.Body)
		if root := change.Rotate; err == nil && root != nil && root.Kind == attest.Kind && a.cfg.Verifiers.CheckRoot(*root) == nil {
			set := addresses(*root)
			if held, needed := a.signer.holders(set), quorum.Threshold(len(set)); held < needed {
				return fmt.Errorf("running nodes hold %d of its %d keys, and a block needs %d", held, len(set), needed)
			}
		}
	}
	return nil
}

// validatorUpdates is the difference between two sets.
func validatorUpdates(from, to route.TrustRoot) []abci.ValidatorUpdate {
	var updates []abci.ValidatorUpdate
	onlyIn := func(set, other route.TrustRoot, power int64) {
		others := quorum.Validators(other.Data)
		for _, key := range quorum.Validators(set.Data) {
			if !slices.ContainsFunc(others, func(k ed25519.PublicKey) bool { return key.Equal(k) }) {
				updates = append(updates, abci.Ed25519ValidatorUpdate(key, power))
			}
		}
	}
	onlyIn(from, to, 0)
	onlyIn(to, from, attest.Power)
	return updates
}
