package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// WriteSecret creates a file, and any missing directories, for their owner alone. It never
// overwrites: a lost key cannot be made again.
func WriteSecret(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), SyncDir(filepath.Dir(path)))
}

// SyncDir keeps a new file's name through a loss of power. Windows cannot sync a directory.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ReadSecret reads a file that nobody but its owner can read or write.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// Windows keeps access in lists that the mode bits do not reflect.
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s is open to other users (mode %o): run chmod 600 on it", path, mode)
	}
	return os.ReadFile(path)
}

// TokenHash is the SHA-256 of an app's bearer token, which is all that a ledger learns of it. Its
// text form is 64 hexadecimal digits.
type TokenHash [sha256.Size]byte

// NewToken makes a bearer token with at least 128 random bits.
func NewToken() string { return "ferry_" + rand.Text() }

// HashToken returns the hash under which token is registered.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// LoadToken reads a token from a secret file.
func LoadToken(path string) (string, error) {
	text, err := ReadSecret(path)
	return strings.TrimSpace(string(text)), err
}

func (h TokenHash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h TokenHash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Its error does not repeat the text, which may
// be a token pasted in place of its hash.
func (h *TokenHash) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != len(h) {
		return errors.New("not a SHA-256 hash: want 64 hexadecimal digits")
	}
	*h = TokenHash(raw)
	return nil
}
