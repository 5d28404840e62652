// Package node builds a ferry binary that hosts your own contracts.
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
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/cli"
)

// Main runs the process's command line, and exits. The contracts "echo" and "worker" are always there.
func Main(contracts map[string]contract.Contract) {
	cli.Main(cli.Options{Contracts: contracts})
}
