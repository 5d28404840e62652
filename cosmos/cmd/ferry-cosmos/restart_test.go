package main

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// R14: to a network file whose root names another chain ID, a chain looks as it does after a restart under a new one.
func TestAProofFromAcrossARestartNeedsTheLedgerOrAFlag(t *testing.T) {
	n := generate(t, netfile.Plan{Name: "restart", Relays: 1, Ledgers: []netfile.LedgerPlan{
		exampleChain("bank", 1, 100, nil), testnet.Ledger("port"),
	}})
	bank := n.Ledger("bank")
	bank.Services = append(bank.Services, netfile.Service{Name: "echo", Contract: "echo"})
	n.start()
	dir := t.TempDir()
	file, before := filepath.Join(dir, "proof"), filepath.Join(dir, "network.toml")
	n.ferry("call", "bank/echo", "port/echo", "tea", "--key", "paid", "--wait", "4m")
	must(t, os.WriteFile(file, []byte(n.ferry("proof", "bank/echo", "paid")), 0o600))
	root, err := attestation.DecodeRoot(bank.TrustRoot.Data)
	must(t, err)
	root.ChainID = "bank-0"
	bank.TrustRoot.Data = root.TrustRoot().Data
	must(t, n.Write(before))

	keyless := []string{"verify", file, "--network", before, "--keys", t.TempDir()}
	if said := n.complaint(keyless...); !strings.Contains(said, "NOT proven: it was signed across a restart of bank") {
		t.Errorf("with no way to ask the chain, verify says %q", said)
	}
	for _, args := range [][]string{
		{"verify", file, "--network", before}, append(keyless[:6:6], "--trust-retired", "--signatures-only"),
		append(keyless[:6:6], "--root", n.ferry("cosmos", "root", "bank")),
	} {
		if said := n.ferry(args...); !strings.Contains(said, `"tea"`) {
			t.Errorf("%s says %q", args, said)
		}
	}
}

// R22. The same validator starts two chains from one export. The second lacks a call that the adapter has shown.
func TestANewChainIDIsFollowedOnlyOnceItIsTrusted(t *testing.T) {
	n := generateEchoes(t, 1)
	bank := n.Ledger("bank")
	full := bank.Nodes[0]
	bank.EmptyBlocks = new(true)
	first, stop := n.apart(full, "bank", nil)
	bank.Nodes[0].Chain = maps.Clone(full.Chain)
	delete(bank.Nodes[0].Chain, local.SettingP2P)
	n.start()
	save := func(key string) {
		n.await("the call "+key, func() bool {
			return n.complaint("call", "bank/echo", "port/echo", "--key", key, "--detach") == ""
		})
	}
	save("before")

	n.group.Process("bank.node0").Kill()
	exported := n.export(first)
	restartAs := func(chainID string) {
		stop()
		_, stop = n.apart(full, chainID, exported)
		n.restart("bank.node0")
	}
	following := func() int { return strings.Count(n.log("bank.node0"), "following the chain") }
	before := following()
	restartAs("bank-2")
	n.await("the adapter to decide", func() bool {
		return following() > before || strings.Contains(n.log("bank.node0"), "or in a rehearsal")
	})
	if following() > before {
		t.Fatal("the adapter follows what may be a rehearsal")
	}
	if said := n.notice("cosmos", "root", "bank"); !strings.Contains(said, `ID is "bank-2" and not "bank"`) {
		t.Errorf("of the root of another chain, it says %q", said)
	}
	n.ferry("cosmos", "trust", "bank", n.ferry("cosmos", "root", "bank"))
	save("after")
	if said := n.notice("cosmos", "root", "bank"); said != "" {
		t.Errorf("beside an adapter that has followed the restart, it says %q", said)
	}
	if said := n.complaint("cosmos", "root", "bank", "--keys", t.TempDir()); !strings.Contains(said, "--chain-id") {
		t.Errorf("on a machine that has seen no block, it says %q", said)
	}

	height := func() uint64 {
		status, err := n.fullNode("bank", 0).Module.Status(n.ctx, &modulev1.StatusRequest{})
		must(t, err)
		return status.Height
	}
	n.group.Process("bank.node0").Kill()
	// A gateway rightly ends when its ledger goes back.
	n.group.Process("bank.gateway0").Kill()
	seen := height()
	restartAs("bank-3")
	n.await("a longer log", func() bool { return height() > seen+2 })
	n.await("the adapter to name the command", func() bool {
		_, refusal, _ := strings.Cut(n.log("bank.node0"), "does not go on from a last block")
		return strings.Contains(refusal, "`ferry cosmos trust bank`")
	})
	if said := n.complaint("cosmos", "root", "bank"); !strings.Contains(said, "--chain-id") {
		t.Errorf("with no ID named, it says %q", said)
	}
	if said := n.complaint("cosmos", "root", "bank", "--chain-id", "bank-4"); !strings.Contains(said, `"bank-3"`) {
		t.Errorf("with another ID named, it says %q", said)
	}
	before = following()
	n.ferry("cosmos", "trust", "bank", n.ferry("cosmos", "root", "bank", "--chain-id", "bank-3"))
	n.await("the adapter to follow", func() bool { return following() > before })
}

func TestAProofOfABlockThatTheChainGaveUpIsRefused(t *testing.T) {
	n := generateEchoes(t, 1)
	bank := n.Ledger("bank")
	full := bank.Nodes[0]
	bank.EmptyBlocks = new(true)
	first, stop := n.apart(full, "bank", nil)
	bank.Nodes[0].Chain = maps.Clone(full.Chain)
	delete(bank.Nodes[0].Chain, local.SettingP2P)
	exported := n.export(first)
	n.start()
	file := filepath.Join(t.TempDir(), "proof")
	n.ferry("call", "bank/echo", "port/echo", "tea", "--key", "paid", "--wait", "4m")
	n.ferry("proof", "bank/echo", "paid", "--out", file)
	n.ferry("verify", file)

	n.group.Process("bank.node0").Kill()
	n.group.Process("bank.gateway0").Kill()
	stop()
	n.apart(full, "bank-2", exported)
	n.ferry("cosmos", "trust", "bank", n.ferry("cosmos", "root", "bank", "--chain-id", "bank-2"))
	n.restart("bank.node0")
	n.await("verify to hear that the block is another", func() bool {
		said := n.complaint("verify", file)
		if said == "" {
			t.Fatal("verify proves a call that the ledger does not have")
		}
		return strings.Contains(said, "made no such block")
	})
}

// export gives the state of a chain's last block, as the genesis of another.
func (n *network) export(chain *local.Node) []byte {
	last, err := chain.App.CreateQueryContext(0, false)
	must(n.TB, err)
	modules, err := chain.App.Modules.ExportGenesis(last, chain.App.Codec)
	must(n.TB, err)
	exported, err := json.Marshal(modules)
	must(n.TB, err)
	return exported
}
