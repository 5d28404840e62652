package main

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// With three validators, every block needs all of them. So one app hash that differs between builds halts the chain.
func TestAChainOfTheLastReleaseUpgradesOneProcessAtATime(t *testing.T) {
	released := testnet.BuildLastRelease(t, "cosmos/cmd/ferry-cosmos")
	plan := netfile.Plan{Name: "upgrade", Relays: 1, Ledgers: []netfile.LedgerPlan{
		exampleChain("bank", 4, 200, nil), exampleChain("shop", 1, 200, nil),
	}}
	plan.Ledgers[0].Rules, plan.Ledgers[1].Rules = testnet.LastRules, testnet.LastRules
	n := generate(t, plan)
	bank := n.Ledger("bank")
	var validators []ed25519.PublicKey
	for _, node := range bank.Nodes[:3] {
		validators = append(validators, node.Key[:])
	}
	bank.TrustRoot.Data = local.Root("bank", validators, local.DefaultUnbonding).Data
	// The fourth process is an adapter alone. It upgrades first, and its full node last.
	bank.Nodes[3].Chain = maps.Clone(bank.Nodes[2].Chain)
	delete(bank.Nodes[3].Chain, local.SettingP2P)
	n.binary = released
	n.start()

	loads := []*transfers{n.transfers("bank", "shop"), n.transfers("shop", "bank")}
	ctx, stop := context.WithCancel(n.ctx)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	for _, load := range loads {
		sending.Go(func() { keepSending(ctx, load) })
	}
	settleMore := func() {
		for _, load := range loads {
			enough := load.settled() + 50
			n.await("outcomes on "+load.from, func() bool { return load.settled() >= enough })
		}
	}
	specs := launch.Specs(n.layout, n.Processes())
	alone := slices.IndexFunc(specs, func(s launch.Spec) bool { return s.Name == bank.Nodes[3].Name })
	// Calls settle before every restarted adapter answers again, and until then the command sends nothing.
	upgrade := func(ledger string) (said string) {
		n.await("every adapter of "+ledger, func() bool {
			said = n.complaint("admin", "upgrade", ledger)
			return !strings.Contains(said, "nothing was sent") || !strings.Contains(said, "does not answer")
		})
		return said
	}
	for _, spec := range slices.Concat(specs[alone:], specs[:alone]) {
		settleMore()
		if spec.Name == bank.Nodes[2].Name {
			if said := upgrade("bank"); !strings.Contains(said, "the chain's node beside bank.node3 lacks rules") {
				t.Errorf("beside an old full node, the upgrade gives %q", said)
			}
		}
		n.group.Process(spec.Name).Kill()
		must(t, n.group.StartAll(n.ctx, []launch.Spec{spec}))
	}
	for _, ledger := range []string{"bank", "shop"} {
		settleMore()
		if said := upgrade(ledger); said != "" {
			t.Fatalf("the upgrade of %s: %s", ledger, said)
		}
	}
	settleMore()
	stop()
	sending.Wait()

	_, paidOut := loads[0].finish()
	_, paidIn := loads[1].finish()
	n.checkCoins(n.fullNode("shop", 0), paidIn, paidOut)
	n.checkCoins(n.fullNode("bank", 0), paidOut, paidIn)
}
