package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// withBothLegsLost returns a network under rules 5, in which port has told bank and customs to commit a deal, and
// neither runs.
func withBothLegsLost(t *testing.T) *testnet.Operator {
	o := (&stage{rules: 5}).found(t, "--ledgers", "port,customs,bank")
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
	o.OK("admin", "settlement", "sign", gone, file, "--no-archive", "--without", gone+".node0")
	return "admin settlement apply port " + file
}

func TestR29UnderRules5TheLastSettlementDoesNotDecideADeal(t *testing.T) {
	o := withBothLegsLost(t)
	executed := signedAs(o, "bank", "executed")
	o.Expect(executed, 0, "final at height")
	rolledBack := signedAs(o, "customs", "rolled-back")
	o.Expect(rolledBack, 1, "needs rules 6", "ferry admin upgrade port")

	o.OK("admin", "upgrade", "port")
	o.Eventually(rolledBack, "final at height")
	o.Expect(executed, 0, "final at height")
	o.Eventually("calls port/echo", "index 2 executed")
}

// Both could wait for their approvals at once, and neither peer would be gone yet.
func TestR29UnderRules5NoTwoSettlementsOfADealsLastLegsAreUnderWay(t *testing.T) {
	o := withBothLegsLost(t)
	for _, apply := range []string{signedAs(o, "bank", "executed"), signedAs(o, "customs", "rolled-back")} {
		o.Expect(apply, 1, "needs rules 6")
	}
}
