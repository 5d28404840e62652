// Package signer has the keys that may be kept outside the process, by ferry-signer. Either kind of key is a
// crypto.Signer, and has a file. That of an outside key holds only its public half. See journal/signers.md.
package signer

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/signature"
)

// A Kind is the variable that names the socket of some keys' signer. There are two, so that no node need reach an
// admin's key.
type Kind string

const (
	// Admin is for admin and record keys.
	Admin Kind = "FERRY_SIGNER"
	// Validator is for the keys of CometBFT validators.
	Validator Kind = "FERRY_VALIDATOR_SIGNER"
	// None is for keys that are always in their files.
	None Kind = ""
)

// IsSet reports whether new keys of the kind are made in a signer.
func (k Kind) IsSet() bool { return os.Getenv(string(k)) != "" }

// ErrUnset is for an outside key whose signer is not named.
var ErrUnset = errors.New("must name the socket of a ferry-signer")

func (k Kind) link() (*link, error) {
	socket := os.Getenv(string(k))
	if socket == "" {
		return nil, fmt.Errorf("$%s %w", k, ErrUnset)
	}
	if _, err := os.Stat(filepath.Dir(socket)); err != nil {
		return nil, fmt.Errorf("$%s %w: %s", k, ErrUnset, err.Error())
	}
	return linkTo(k, socket), nil
}

// New makes a key, and returns what its file must hold. That is an outside key if the kind is set.
func (k Kind) New() (file []byte, public identity.PublicKey, _ error) {
	if !k.IsSet() {
		key := identity.NewKey()
		return identity.EncodeKey(key), identity.Public(key), nil
	}
	l, err := k.link()
	if err != nil {
		return nil, public, err
	}
	made, err := l.ask(context.Background(), NewPath, Message{Validator: k == Validator})
	return k.File(made.Key), made.Key, err
}

// After is New for a key that follows those in some files. It does not follow an outside key with one in a file.
func (k Kind) After(paths ...string) (file []byte, public identity.PublicKey, _ error) {
	for _, path := range paths {
		if _, err := Load(path); errors.Is(err, ErrUnset) {
			return nil, public, err
		}
	}
	return k.New()
}

// Create makes a key and stores its file at path, which must not exist.
func (k Kind) Create(path string) (identity.PublicKey, error) {
	file, public, err := k.New()
	if err != nil {
		return public, err
	}
	return public, identity.WriteSecret(path, file)
}

// Propose is identity.Propose for the key that is to replace the one at path.
func (k Kind) Propose(path string) (pending string, _ error) {
	if info, err := os.Stat(path + identity.PendingSuffix); err == nil && info.Size() > 0 {
		return path + identity.PendingSuffix, nil
	}
	file, _, err := k.After(path)
	if err != nil {
		return "", err
	}
	return identity.Propose(path, file)
}

const kindHeader = "Signer"

// File returns what the file of an outside key holds.
func (k Kind) File(public identity.PublicKey) []byte {
	return pem.EncodeToMemory(&pem.Block{
		Type: identity.OutsideKey, Headers: map[string]string{kindHeader: string(k)}, Bytes: public[:],
	})
}

// Load reads a key's file. It gives an ed25519.PrivateKey or a *Key, and asks no signer.
func Load(path string) (crypto.Signer, error) {
	block, err := identity.ReadKeyFile(path)
	if err != nil {
		return nil, err
	}
	if block.Type != identity.OutsideKey {
		key, err := identity.ParseKey(path, block)
		if err != nil {
			return nil, err
		}
		return key, nil
	}
	kind := Kind(block.Headers[kindHeader])
	if len(block.Bytes) != ed25519.PublicKeySize || kind != Admin && kind != Validator {
		return nil, fmt.Errorf("%s is damaged: write it again with `ferry-signer file`", path)
	}
	l, err := kind.link()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Key{link: l, public: identity.PublicKey(block.Bytes)}, nil
}

// Destroy has the signer destroy the key of a file, if that is an outside key. ErrHeld and ErrUnknown say that it
// may still be in a token, out of this signer's reach.
func Destroy(path string) error {
	if file, err := os.ReadFile(path); errors.Is(err, fs.ErrNotExist) ||
		err == nil && !bytes.Contains(file, []byte(identity.OutsideKey)) {
		return nil
	}
	loaded, err := Load(path)
	key, outside := loaded.(*Key)
	if outside {
		_, err = key.link.ask(context.Background(), DestroyPath, Message{Key: key.public})
	}
	if !outside && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Key is an outside key. It is safe for concurrent use.
type Key struct {
	link     *link
	public   identity.PublicKey
	borrowed bool
}

// Borrowed returns the key as a rehearsal uses it, which leaves it with the signer that holds it.
func (k *Key) Borrowed() *Key { return &Key{k.link, k.public, true} }

// Public implements crypto.Signer.
func (k *Key) Public() crypto.PublicKey { return ed25519.PublicKey(k.public[:]) }

// Sign asks the signer once, and checks its answer. The options may be a signature.Request.
func (k *Key) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	request, given := options.(signature.Request)
	if !given {
		request.Context = context.Background()
	}
	answer, err := k.link.ask(request.Context, SignPath, Message{
		Key: k.public, Validator: k.link.kind == Validator, Borrowed: k.borrowed, Bytes: message, Place: request.Place,
	})
	if err != nil {
		return nil, err
	} else if !ed25519.Verify(k.public[:], message, answer.Bytes) {
		return nil, fmt.Errorf("%s gave a wrong signature for key %s", k.link, k.public)
	}
	return answer.Bytes, nil
}
