// Package network prepares and reads a network's directory as an operator would: with the command
// line and a TOML parser. The running program must be a ferry binary.
package network

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/harness/audit/history"
)

// The members that misbehave. The audit plays them itself, and their keys are out of `ferry up`'s sight.
const (
	// Rogue is a relay on the roster that carries nothing honestly.
	Rogue = "rogue"
	// Amnesiac is a simulated ledger that is put back in time.
	Amnesiac = "amnesiac"
)

// Network is the part of a network file that the audit needs. Its lists hold the honest members.
type Network struct {
	Dir      string `toml:"-"`
	Relays   []Process
	Ledgers  []Ledger
	Amnesiac Ledger `toml:"-"`
}

// Ledger is one ledger of the file.
type Ledger struct {
	Name, Engine    string
	Nodes, Gateways []Process
	Terms           history.Terms
	BlockSteps      int `toml:"block_steps"`
}

// Process is a node, gateway or relay. Its key is in hex.
type Process struct{ Name, Address, Key string }

// Read reads any network file, with all its members in the lists.
func Read(dir string) (*Network, error) {
	n := &Network{Dir: dir}
	data, err := os.ReadFile(n.File())
	if err != nil {
		return nil, err
	}
	return n, toml.Unmarshal(data, n)
}

// Open reads the network that Create wrote to dir.
func Open(dir string) (*Network, error) {
	n, err := Read(dir)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(n.Ledgers, func(l Ledger) bool { return l.Name == Amnesiac })
	if i < 0 {
		return nil, fmt.Errorf("%s was not written by `audit plan`", dir)
	}
	n.Amnesiac = n.Ledgers[i]
	n.Ledgers = slices.Delete(n.Ledgers, i, i+1)
	n.Relays = slices.DeleteFunc(n.Relays, func(p Process) bool { return p.Name == Rogue })
	return n, nil
}

// Own is the directory of the rogue and the amnesiac. Its network file hides the amnesiac's node at
// an address that no relay knows.
func (n *Network) Own() *Network { return &Network{Dir: filepath.Join(n.Dir, "own")} }

// File is the path of the network file.
func (n *Network) File() string { return filepath.Join(n.Dir, "network.toml") }

// Key reads a private key from its path under the keys directory.
func (n *Network) Key(path ...string) (ed25519.PrivateKey, error) {
	name := filepath.Join(n.Dir, "keys", filepath.Join(path...))
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 key in PKCS #8 PEM", name)
}

// Token returns a ledger's token for all its services.
func (n *Network) Token(ledger string) (string, error) {
	data, err := os.ReadFile(filepath.Join(n.Dir, "keys", "ledgers", ledger, "tokens", "app.token"))
	return strings.TrimSpace(string(data)), err
}

// Command returns a ferry command on the network's directory.
func (n *Network) Command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, os.Args[0], append(args, "--dir", n.Dir)...)
}

// Ferry runs a command to its end. An error holds its output.
func (n *Network) Ferry(ctx context.Context, args ...string) error {
	if output, err := n.Command(ctx, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("ferry %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}
