package adapter

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
	"github.com/google/renameio/v2"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
)

// A footing is what a header is checked from.
type footing struct {
	root attestation.Root
	// head is the last of the ledger's log that was proven here, or zero.
	head attestation.Head
	// header is the one that proved head, if it is at hand. Its child needs no other proof that it goes on from there.
	header *types.Header
}

func expiryOf(root attestation.Root) string {
	return time.UnixMilli(root.ExpiresMs).UTC().Format(time.RFC3339)
}

// checkExpiry refuses a root whose validators may have unbonded, and could sign anything at no cost (R22).
func checkExpiry(root attestation.Root) error {
	if time.Now().UnixMilli() > root.ExpiresMs {
		return fmt.Errorf("the trust root expired at %s", expiryOf(root))
	}
	return nil
}

const rootFile, headFile = "cosmos-root", "cosmos-head"

// memory keeps an adapter's footing on its disk.
//
// Each file begins with a hash of the rest and of the network file's root. So one that is damaged counts as absent, and
// so does one from the time when these keys served another chain.
type memory struct {
	dir   string
	first []byte
}

func memoryIn(stateDir string, spec chain.Spec) memory {
	return memory{stateDir, spec.Genesis.Root.Data}
}

// load gives the network file's root until another has been saved.
func (m memory) load() (f footing, err error) {
	root, errRoot := m.read(rootFile, m.first)
	head, errHead := m.read(headFile, attestation.Head{}.Encode())
	if err := errors.Join(errRoot, errHead); err != nil {
		return f, err
	}
	f.root, errRoot = attestation.DecodeRoot(root)
	f.head, errHead = attestation.DecodeHead(head)
	return f, errors.Join(errRoot, errHead)
}

// saveRoot makes a file that anyone may read, since another user than the adapter's may run `ferry cosmos trust`.
func (m memory) saveRoot(root attestation.Root) error {
	return renameio.WriteFile(filepath.Join(m.dir, rootFile), m.hashed(root.TrustRoot().Data), 0o644,
		renameio.IgnoreUmask())
}

// saveHead does not wait for the disk, since it runs for every block. Without a head, a new chain ID must be named.
func (m memory) saveHead(head attestation.Head) error {
	path := filepath.Join(m.dir, headFile)
	if err := os.WriteFile(path+".next", m.hashed(head.Encode()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".next", path)
}

// trust takes an operator's root, and gives up the blocks proven so far, since its chain may lack them. A root that
// only takes the place of an expired one gives up none.
func (m memory) trust(root attestation.Root) error {
	kept, err := m.read(rootFile, m.first)
	if err != nil {
		return err
	}
	if err := m.saveRoot(root); err != nil {
		return err
	}
	former, err := attestation.DecodeRoot(kept)
	if err != nil || former.ChainID == root.ChainID && checkExpiry(former) != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(m.dir, headFile))
}

func (m memory) hashed(content []byte) []byte {
	hash := sha256.Sum256(slices.Concat(m.first, content))
	return append(hash[:], content...)
}

func (m memory) read(name string, ifAbsent []byte) ([]byte, error) {
	file, err := os.ReadFile(filepath.Join(m.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if content := file[min(sha256.Size, len(file)):]; bytes.Equal(file, m.hashed(content)) {
		return content, nil
	}
	return ifAbsent, nil
}
