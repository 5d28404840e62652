// Command auditliar runs a node of the audit's network that lies once `audit run -liars` tells it to:
//
//	auditliar liar DIR ledger NAME --dir DIR
//
// It is a program of its own because package liar uses the product's internals, and the audit must not.
package main

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/node"
)

func main() {
	node.Run(node.Options{
		Contracts: map[string]contract.Contract{escrow.Name: escrow.Contract()},
		Commands:  []*cobra.Command{liar.Command()},
	})
}
