// Package node builds a ferry binary that hosts your own contracts, or serves your own kind of ledger.
//
//	func main() {
//		node.Main(map[string]contract.Contract{"customs": customs})
//	}
//
// The result has all the commands that run and administer a network. A service uses a contract by its
// name in the map. Every node of one ledger must host the same contracts; other ledgers, gateways and
// relays need none of them.
package node

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
)

// Options are what a binary adds to Ferry.
type Options struct {
	// Contracts are hosted by its ledgers. "echo" and "worker" are always there.
	Contracts map[string]contract.Contract
	// Engines let `ferry ledger` serve ledgers that name them. Only those ledgers' own nodes need them.
	Engines []chain.Engine
	// Verifiers check attestations, by the kind of trust root. The ledger of that kind, its peers and
	// the relays between them all need the verifier.
	Verifiers map[string]chain.Verifier
	// Commands are added to the command line, and inherit its global flags.
	Commands []*cobra.Command
}

// Main is Run for a binary that adds only contracts.
func Main(contracts map[string]contract.Contract) { Run(Options{Contracts: contracts}) }

// Run runs the process's command line, and exits.
func Run(options Options) { cli.Main(cli.Options(options)) }

// LoadSpec describes one ledger of a network file, for a chain that must put the broker in its own genesis.
func LoadSpec(networkFile, ledger string, options Options) (chain.Spec, error) {
	network, err := netfile.Load(networkFile)
	if err != nil {
		return chain.Spec{}, err
	}
	found := network.Ledger(ledger)
	if found == nil {
		return chain.Spec{}, fmt.Errorf("%s has no ledger %q", networkFile, ledger)
	}
	return adapter.SpecOf(network, found, options.Contracts, chain.NewVerifiers(options.Verifiers)), nil
}
