package netfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
)

// ErrKeyElsewhere says that a validator runs on another machine.
var ErrKeyElsewhere = errors.New("it runs elsewhere")

// SigningKeys is the directory of the validator keys with which a ledger's node signs. A simulated
// ledger's one node holds them all. A CometBFT node holds only its own.
func (l Layout) SigningKeys(ledger *Ledger, node int) string {
	if ledger.Traits().Consensus {
		return filepath.Join(l.ProcessKeys(ledger.Nodes[node].Name), "validators")
	}
	return l.ValidatorKeys(ledger.Name)
}

// NewValidator makes a validator key for a node. The node uses it once a rotation names it.
func (l Layout) NewValidator(ledger *Ledger, node int) (identity.PublicKey, error) {
	dir := l.SigningKeys(ledger, node)
	held, _ := fs.Glob(os.DirFS(dir), "*.key")
	for i := range held {
		held[i] = filepath.Join(dir, held[i])
	}
	file, public, err := validatorsOf(ledger).After(held...)
	if err != nil {
		return public, err
	}
	return public, identity.WriteSecret(keyFile(dir, public), file)
}

func validatorsOf(ledger *Ledger) signer.Kind {
	if ledger.Traits().Consensus {
		return signer.Validator
	}
	return signer.None
}

// FirstValidator makes a validator key for a CometBFT node that the ledger is yet to list, unless it has one.
func (l Layout) FirstValidator(ledger *Ledger, node string) error {
	alone := &Ledger{Name: ledger.Name, Engine: Comet, Nodes: []Node{{Name: node}}}
	if held, _ := fs.Glob(os.DirFS(l.SigningKeys(alone, 0)), "*.key"); len(held) > 0 {
		return nil
	}
	_, err := l.NewValidator(alone, 0)
	return err
}

// Holder returns the place of the node that keeps a validator key on this machine, or -1.
func (l Layout) Holder(ledger *Ledger, key identity.PublicKey) int {
	for node := range ledger.Nodes {
		if Has(keyFile(l.SigningKeys(ledger, node), key)) {
			return node
		}
	}
	return -1
}

// Successor is NewValidator for the node on this machine that holds the old key.
func (l Layout) Successor(ledger *Ledger, old identity.PublicKey) (identity.PublicKey, error) {
	if node := l.Holder(ledger, old); node >= 0 {
		return l.NewValidator(ledger, node)
	}
	return identity.PublicKey{},
		fmt.Errorf("no node of ledger %s keeps validator key %s in %s: %w", ledger.Name, old, l.Keys, ErrKeyElsewhere)
}

// DeleteValidator takes a validator key from this machine's nodes, and reports whether any had it. The file of an
// outside key stays until that is destroyed. Only the node's own signer shows so by lacking it.
func (l Layout) DeleteValidator(ledger *Ledger, key identity.PublicKey, asItsNode bool) (held bool, err error) {
	for node := l.Holder(ledger, key); node >= 0 && err == nil; node = l.Holder(ledger, key) {
		dir := l.SigningKeys(ledger, node)
		if err := signer.Destroy(keyFile(dir, key)); err != nil && (!asItsNode || !errors.Is(err, signer.ErrUnknown)) {
			return true, err
		}
		// A node and its admin's command may both be deleting it.
		if held, err = true, os.Remove(keyFile(dir, key)); err == nil || errors.Is(err, fs.ErrNotExist) {
			err = identity.SyncDir(dir)
		}
	}
	return held, err
}

func keyFile(dir string, key identity.PublicKey) string {
	return filepath.Join(dir, key.String()+".key")
}

// WriteCertificate writes the certificate of a gateway whose key is here, unless that is here too.
func (l Layout) WriteCertificate(gateway Gateway) error {
	key, err := identity.LoadKeyFor(l.ProcessKey(gateway.Name), gateway.Key)
	if err != nil {
		return err
	}
	certificate, err := identity.CertificatePEM(key, hostOf(gateway.Address))
	if err != nil {
		return err
	}
	if present, _ := os.ReadFile(l.Certificate(gateway.Name)); bytes.Equal(present, certificate) {
		return nil
	}
	return writePublic(l.Certificate(gateway.Name), certificate)
}
