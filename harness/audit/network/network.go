// Package network prepares and reads a network's directory as an operator would: with the command
// line and a TOML parser. The running program must be a ferry binary.
package network

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Network is the part of a network file that the audit needs.
type Network struct {
	Dir     string `toml:"-"`
	Relays  []Process
	Ledgers []Ledger
}

// Ledger is one ledger of the file.
type Ledger struct {
	Name, Engine    string
	Nodes, Gateways []Process
	Terms           struct {
		PairCalls  uint64 `toml:"pair_calls"`
		RouteCalls uint64 `toml:"route_calls"`
	}
}

// Process is a node, gateway or relay. Its key is in hex.
type Process struct{ Name, Address, Key string }

// Open reads the network in dir.
func Open(dir string) (*Network, error) {
	data, err := os.ReadFile(filepath.Join(dir, "network.toml"))
	if err != nil {
		return nil, err
	}
	n := &Network{Dir: dir}
	return n, toml.Unmarshal(data, n)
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
