package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/internal/network/netfile"
)

// R22. An idle route outlives its first trust root. One that no relay carries for a whole trusting period
// stalls, until the peer's admin trusts the chain again.
func TestTrustIsRenewedOrExpires(t *testing.T) {
	bank := exampleChain("bank", 1, 100, map[string]string{local.SettingUnbonding: "24s"})
	bank.EmptyBlocks = new(false)
	port := netfile.LedgerPlan{Ledger: netfile.Ledger{Name: "port", BlockMS: 100, Services: []netfile.Service{
		{Name: "payment", Contract: "echo", Callers: []string{"*"}},
	}}}
	n := generate(t, netfile.Plan{Name: "expiry", Relays: 1, Ledgers: []netfile.LedgerPlan{bank, port}})
	n.start()
	node, load := n.fullNode("bank", 0), n.transfers("bank", "port")
	outlive := func(data []byte) {
		root, err := attestation.DecodeRoot(data)
		must(t, err)
		n.await("the root to expire", func() bool { return time.Now().Add(-time.Second).UnixMilli() > root.ExpiresMs })
	}
	outlive(n.Ledger("bank").TrustRoot.Data)
	load.send(1, "", 0)
	load.finish()

	n.group.Process("relay-0").Kill()
	status, err := node.Module.Status(n.ctx, &modulev1.StatusRequest{})
	must(t, err)
	load.send(2, "", 0)
	outlive(status.Root)
	n.restart("relay-0")
	n.await("the relay to be refused", func() bool { return strings.Contains(n.log("relay-0"), "trust root expired") })
	if settled := load.settled(); settled != 1 {
		t.Fatalf("%d calls are settled, so one passed under an expired root", settled)
	}
	n.await("doctor to name the root, and no relay", func() bool {
		said := n.complaint("doctor")
		return strings.HasPrefix(said, "expired trust root: bank -> port") &&
			strings.Contains(said, "Found 1 problem") &&
			strings.Contains(said, "`ferry admin peer trust port bank --root DATA`")
	})

	n.ferry("admin", "peer", "trust", "port", "bank", "--root", n.ferry("cosmos", "root", "bank"))
	n.ferry("admin", "peer", "reseal", "bank", "port")
	_, paid := load.finish()
	if paid != 3 {
		t.Errorf("%d coins were paid, want 3", paid)
	}
	n.checkCoins(node, paid, 0)

	// An outcome's proof leads from the root in the network file through every renewal.
	file := filepath.Join(t.TempDir(), "proof.json")
	proof, err := n.client("bank").Prove(n.ctx, "payment", load.sent[1].Key())
	must(t, errors.Join(err, os.WriteFile(file, proof, 0o600)))
	n.ferry("verify", file)
	if said := n.complaint("verify", file, "--keys", t.TempDir()); !strings.Contains(said, "may have unbonded") {
		t.Errorf("from an expired root, with no way to ask the chain, verify says %q", said)
	}
}
