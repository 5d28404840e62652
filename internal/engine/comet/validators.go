package comet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"

	"tidewater.example/ferry/internal/network/identity"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// validatorKeys is the validator keys that a node has found in its directory since it started.
type validatorKeys struct {
	dir  string
	keys map[address]cmted25519.PrivKey
	read map[string]bool
}

func newValidatorKeys(dir string) *validatorKeys {
	return &validatorKeys{dir: dir, keys: map[address]cmted25519.PrivKey{}, read: map[string]bool{}}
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
		k.keys[address(private.PubKey().Address())], k.read[entry.Name()] = private, true
	}
	return err
}

// heldValidators lists the public halves of the keys in a directory.
func heldValidators(dir string) (public [][]byte, err error) {
	held := newValidatorKeys(dir)
	err = held.refresh()
	for _, key := range held.keys {
		public = append(public, key.PubKey().Bytes())
	}
	return public, err
}

func (k *validatorKeys) find(public ed25519.PublicKey) cmted25519.PrivKey {
	return k.keys[address(cmted25519.PubKey(public).Address())]
}

func (k *validatorKeys) addresses() []address { return slices.Sorted(maps.Keys(k.keys)) }

func addresses(root route.TrustRoot) []address {
	var all []address
	for _, validator := range attest.Validators(root.Data) {
		all = append(all, address(validator.Address))
	}
	return all
}

// seat looks for new keys, and finds the one with which this node signs the next block.
func (n *node) seat() {
	if err := n.keys.refresh(); err != nil {
		n.log.Error("cannot read every validator key", "error", err)
	}
	e := n.chain.epoch
	n.standing.advance(n.chain.attested(), e.turns, n.keys.addresses())
	at := slices.IndexFunc(e.turns, func(a address) bool { return n.keys.keys[a] != nil })
	if n.seatedIn == e && (at >= 0) == (n.signer != nil) {
		return
	}
	if n.seatedIn != nil && !n.seatedIn.root.Equal(e.root) {
		n.doubleSigners = nil
	}
	n.seatedIn, n.signer = e, nil
	if at >= 0 {
		n.signer = &signer{last: n.disk.lastSigned, epoch: e, key: n.keys.keys[e.turns[at]]}
	}
	n.cfg.Logger.Info("validator set", "from_height", n.chain.height()+1, "validators", len(e.turns), "member", at >= 0)
	if at < 0 && len(n.cfg.Nodes) <= len(e.turns) {
		n.cfg.Logger.Warn("this node has no key of the validator set, so it follows but does not sign: put its " +
			"present key in " + n.keys.dir)
	}
}

// checkRotations refuses a batch that would hand the ledger to validators who could not make its
// next block, since nothing could then undo that. It goes by what peers have reported, so it is a
// proposer's choice and no part of execution. What the broker will refuse, it lets through.
func (n *node) checkRotations(tx *txn.Tx) error {
	for _, body := range tx.AdminChanges() {
		change, _, err := registry.DecodeChange(body)
		if root := change.Rotate; err == nil && root != nil && root.Kind == attest.Kind &&
			n.cfg.Verifiers.CheckRoot(*root) == nil {
			set := addresses(*root)
			if held, needed := n.standing.holders(set), quorum.Threshold(len(set)); held < needed {
				return fmt.Errorf("running nodes hold %d of its %d keys, and a block needs %d", held, len(set), needed)
			}
		}
	}
	return nil
}
