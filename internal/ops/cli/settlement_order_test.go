package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// withBothLegsLost returns a network in which port has told bank and customs to commit a deal, and
// neither runs.
func withBothLegsLost(t *testing.T) *testnet.Operator {
	o := new(stage).found(t, "--ledgers", "port,customs,bank")
	o.Eventually("deal port/echo bank/echo a customs/echo b --key first", "executed")
	o.Stop("customs.node0")
	o.Expect("deal port/echo bank/echo a customs/echo b --key sale --timeout 1h --detach", 0)
	waitUntil(o, "port has the vote of bank", func() bool { return traceHas(o, `"state": "prepared"`) })
	o.Stop("bank.node0")
	o.Start("customs.node0")
	waitUntil(o, "the deal is committing", func() bool { return traceHas(o, `"committing": true`) })
	o.Stop("customs.node0")
	return o
}

func traceHas(o *testnet.Operator, text string) bool {
	return strings.Contains(o.OK("trace", "sale", "--from", "port/echo", "--json"), text)
}

// signedAs returns the command that applies a peer's settlement of its one leg.
func signedAs(o *testnet.Operator, gone, outcome string) string {
	file := filepath.Join(o.TempDir(), gone+".json")
	o.OK("admin", "peer", "suspend", "port", gone)
	o.OK("admin", "settlement", "draft", "port", gone, file)
	amend(o, file, `"open"`, `"`+outcome+`"`)
	o.OK("admin", "settlement", "sign", gone, file, "--no-archive", "--without", gone+".node0",
		"--written", "1", "--roll-back-rest")
	return "admin settlement apply port " + file
}

func TestR29TheLastSettlementDoesNotDecideADeal(t *testing.T) {
	o := withBothLegsLost(t)
	o.Expect(signedAs(o, "bank", "executed"), 0, "final at height")
	o.Expect(signedAs(o, "customs", "rolled-back"), 0, "final at height")
	o.Eventually("calls port/echo", "index 2 executed")
}
