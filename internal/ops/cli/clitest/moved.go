// Package clitest has package testnet's names, for the tests that have yet to import that.
package clitest

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// Operator is testnet's.
type Operator = testnet.Operator

// These are testnet's too.
var (
	New      = testnet.New
	Running  = testnet.Running
	Quick    = testnet.Quick
	MainWith = testnet.Main
	MainOf   = testnet.MainOf
)

// Main is testnet's, with its troublesome contracts.
func Main(m *testing.M) { testnet.Main(m, testnet.Troublesome()) }
