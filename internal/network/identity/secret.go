package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"tidewater.example/ferry/internal/network/textfile"
)

const (
	unfinishedPattern = ".unfinished-*"
	// abandonedAfter is far longer than any process takes to finish a secret.
	abandonedAfter = time.Hour
	// PendingSuffix ends the name of a secret that is to replace another, once a ledger has registered it.
	PendingSuffix = ".next"
)

// WriteSecret creates a file, whole or not at all, and any missing directories, for their owner alone. It never
// overwrites: a lost key cannot be made again. What root creates belongs to the owner of its directory.
func WriteSecret(path string, data []byte) error { return writeSecret(path, data, filepath.Dir(path)) }

func writeSecret(path string, data []byte, ownedLike string) error {
	dir := filepath.Dir(path)
	if err := MakeDirs(dir, 0o700); err != nil {
		return err
	}
	removeAbandoned(dir)
	file, err := os.CreateTemp(dir, unfinishedPattern)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, Inherit(file, ownedLike), file.Sync(), file.Close()); err == nil {
		err = os.Link(file.Name(), path)
	}
	return errors.Join(err, os.Remove(file.Name()), SyncDir(dir))
}

// removeAbandoned deletes the copies of secrets that crashes have left. One that stays is never read.
func removeAbandoned(dir string) {
	names, _ := fs.Glob(os.DirFS(dir), unfinishedPattern)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(dir, name))
		}
	}
}

// Propose stores a secret that is to take the place of the one at path, if any, and gets that one's owner. One that
// an earlier run has proposed stays, since a ledger may be about to register it. It returns the file's path.
func Propose(path string, secret []byte) (pending string, err error) {
	pending = path + PendingSuffix
	// An earlier release left an empty file on a full disk.
	if info, err := os.Stat(pending); err == nil && info.Size() > 0 {
		return pending, nil
	}
	if err := os.RemoveAll(pending); err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err != nil {
		path = filepath.Dir(path)
	}
	return pending, writeSecret(pending, secret, path)
}

// Confirm puts the proposed secret in its place, durably.
func Confirm(path string) error {
	if err := os.Rename(path+PendingSuffix, path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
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

// Kubernetes and systemd give a secret to a group that is the process's alone. One that they present has
// presentedMode. Each file of a volume that Kubernetes mounts has volumeMode, in a directory that passes its group on.
// A service account's token has tokenMode there.
const presentedMode, volumeMode, tokenMode = 0o440, 0o660, 0o640

func isPrivate(path string, mode fs.FileMode) bool {
	if mode == volumeMode || mode == tokenMode {
		dir, err := os.Stat(filepath.Dir(path))
		return err == nil && dir.Mode()&fs.ModeSetgid != 0
	}
	return mode&0o077 == 0 || mode == presentedMode
}

// ReadSecret reads a file that is for its owner alone, or for a group that is the process's alone.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// Windows keeps access in lists that the mode bits do not reflect.
	if mode := info.Mode().Perm(); !isPrivate(path, mode) && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s is open to other users (mode %o): run chmod 600 on it", path, mode)
	}
	return os.ReadFile(path)
}

func readSecretText(path string) ([]byte, error) {
	file, err := ReadSecret(path)
	if err != nil {
		return nil, err
	}
	return textfile.Decode(file)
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
	text, err := readSecretText(path)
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
