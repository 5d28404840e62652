package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	attestation "tidewater.example/ferry/chain/cosmos"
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
		{"verify", file, "--network", before}, append(keyless[:6:6], "--trust-retired"),
		append(keyless[:6:6], "--root", n.ferry("cosmos", "root", "bank")),
	} {
		if said := n.ferry(args...); !strings.Contains(said, `"tea"`) {
			t.Errorf("%s says %q", args, said)
		}
	}
}
