package keyring

import (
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
const fileSuffix = ".x25519"

func fileOf(dir string, public route.PublicKey) string {
	return filepath.Join(dir, public.String()+fileSuffix)
}

// load deletes a file that does not hold its secret, as a crash can leave it.
func load(dir string) (keys []*envelope.Key, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), fileSuffix) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		stored, err := identity.ReadSecret(path)
		if err != nil {
			return nil, err
		}
		if key := keyOf(stored); path == fileOf(dir, key.Public) {
			keys = append(keys, key)
		} else if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	return keys, nil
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
