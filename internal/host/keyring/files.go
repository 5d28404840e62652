package keyring

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

// A file holds a secret's 32 bytes, and is named after its public half.
const fileSuffix, damagedSuffix = ".x25519", ".damaged"

func fileOf(dir string, public route.PublicKey) string {
	return filepath.Join(dir, public.String()+fileSuffix)
}

// load sets aside a file that does not hold its secret. That may yet be mended, and makes room for a sibling's copy.
func load(dir string) (keys []*envelope.Key, damaged []route.PublicKey, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	for _, entry := range entries {
		name, aside := strings.CutSuffix(entry.Name(), damagedSuffix)
		name, ours := strings.CutSuffix(name, fileSuffix)
		named, err := hex.DecodeString(name)
		if !ours || err != nil || len(named) != len(route.PublicKey{}) {
			continue
		}
		public, path := route.PublicKey(named), filepath.Join(dir, entry.Name())
		if !aside {
			stored, err := identity.ReadSecret(path)
			if err != nil {
				return nil, nil, err
			}
			if key := keyOf(stored); key.Public == public {
				keys = append(keys, key)
				continue
			}
			if err := os.Rename(path, path+damagedSuffix); err != nil {
				return nil, nil, err
			}
		}
		damaged = append(damaged, public)
	}
	return keys, damaged, nil
}

func removeDamaged(dir string, public route.PublicKey) error {
	return os.RemoveAll(fileOf(dir, public) + damagedSuffix)
}

// keyOf takes bytes of any length. The caller compares the public half with the one that it wants.
func keyOf(untrusted []byte) *envelope.Key {
	var secret envelope.Secret
	copy(secret[:], untrusted)
	return envelope.NewKey(secret)
}

func save(dir string, key *envelope.Key) error {
	if dir == "" {
		return nil
	}
	return identity.WriteSecret(fileOf(dir, key.Public), key.Secret[:])
}

func remove(dir string, public route.PublicKey) error {
	if dir == "" {
		return nil
	}
	return os.Remove(fileOf(dir, public))
}
