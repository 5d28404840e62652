package main

import (
	"encoding/json"
	"strings"
	"testing"

	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// sent is an address with the fingerprint that a command printed beside it.
type sent struct {
	Address     string
	Fingerprint string `json:"stable_fingerprint"`
}

func (n *network) sentBy(args ...string) (s sent) {
	must(n.TB, json.Unmarshal([]byte(n.ferry(append(args, "--json")...)), &s))
	return s
}

func TestANewcomerJoinsWithAFingerprintFromBeforeARenewal(t *testing.T) {
	t.Parallel()
	bank := exampleChain("bank", 1, 100, map[string]string{local.SettingUnbonding: "180s"})
	bank.Services = []netfile.Service{{Name: "echo", Contract: "echo", Callers: []string{"*"}}}
	n := generate(t, netfile.Plan{Name: "renewal", Ledgers: []netfile.LedgerPlan{bank}})
	n.start()
	n.ferry("member", "publish", "bank")
	first := n.sentBy("member", "list", "bank")
	n.await("the root to be renewed", func() bool { return n.sentBy("member", "list", "bank") != first })

	customs := &network{TB: t, ctx: n.ctx, layout: netfile.In(t.TempDir()), group: new(launch.Group)}
	own := customs.sentBy(append([]string{"member", "join", "customs", first.Address, first.Fingerprint},
		testnet.Quick...)...)
	joined, err := netfile.Load(customs.layout.File)
	must(t, err)
	testnet.KeepPorts(t, joined.Part("customs"))
	t.Cleanup(func() { must(t, customs.group.Stop()) })
	must(t, customs.group.StartAll(n.ctx, launch.Specs(customs.layout, joined.Part("customs").Processes())))
	n.ferry("member", "approve", own.Address, own.Fingerprint)
	if said := customs.ferry("call", "customs/echo", "bank/echo", "--wait", "2m"); !strings.Contains(said, "executed") {
		t.Errorf("the newcomer's call: %s", said)
	}
}
