package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/local"
	ownadapter "tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/netfile"
)

// apart runs a chain in this process, with the addresses and the key of one of bank's nodes as its only validator's.
func (n *network) apart(node netfile.Node, chainID string, exported []byte) (_ *local.Node, stop func()) {
	config := chain.Config{
		Spec:  ownadapter.SpecOf(n.Network, n.Ledger("bank"), nil, nil),
		Nodes: []chain.Node{{Name: node.Name, Key: node.Key[:], Settings: node.Chain}},
		Key:   n.key(n.layout.ProcessKey(node.Name)), KeysDir: n.TempDir(), DataDir: n.TempDir(),
		Logger: slog.New(slog.DiscardHandler),
	}
	config.Genesis.Root.Data = rootOf(node, chainID, local.DefaultUnbonding)
	running, err := local.StartFrom(config, exported)
	must(n.TB, err)
	stop = sync.OnceFunc(func() { must(n.TB, running.Stop()) })
	n.Cleanup(stop)
	n.await("the chain's first blocks", func() bool { return running.App.LastBlockHeight() > 3 })
	return running, stop
}

func rootOf(validator netfile.Node, chainID string, unbonding time.Duration) []byte {
	return local.Root(chainID, []ed25519.PublicKey{validator.Key[:]}, unbonding).Data
}

// notice returns what a command that succeeds says on standard error.
func (n *network) notice(args ...string) string {
	command := exec.CommandContext(n.ctx, os.Args[0], append([]string{"--dir", n.layout.Dir}, args...)...)
	var said strings.Builder
	command.Env, command.Stderr = append(os.Environ(), asCommand+"=1"), &said
	if err := command.Run(); err != nil {
		n.Fatalf("ferry %s: %v\n%s", args, err, &said)
	}
	return said.String()
}

// R22. The first adapter's address leads to a rehearsal, with the ledger's names and chain ID and another validator.
func TestOnlyARootThatFollowsIsPrinted(t *testing.T) {
	n := generateEchoes(t, 2)
	bank := n.Ledger("bank")
	n.apart(bank.Nodes[0], "bank", nil)
	_, stopTrue := n.apart(bank.Nodes[1], "bank", nil)
	// No stall of a busy machine is to make a header old.
	bank.BlockMS = 20_000
	trust := func(unbonding time.Duration) {
		bank.TrustRoot.Data = rootOf(bank.Nodes[1], "bank", unbonding)
		must(t, n.Write(n.layout.File))
	}

	trust(time.Hour)
	printed, err := base64.StdEncoding.DecodeString(n.ferry("cosmos", "root", "bank"))
	if must(t, err); !bytes.Contains(printed, bank.Nodes[1].Key[:]) {
		t.Error("it prints the rehearsal's root")
	}
	if said := n.notice("cosmos", "root", "bank"); said != "" {
		t.Errorf("of a root that is proven, it says %q", said)
	}
	if said := n.complaint("cosmos", "root", "bank", "--chain-id", "bank"); !strings.Contains(said, "no one root") {
		t.Errorf("where the chain is named and two full nodes differ, it says %q", said)
	}
	trust(-time.Hour)
	if said := n.complaint("cosmos", "root", "bank"); !strings.Contains(said, "no one root") {
		t.Errorf("where one of two full nodes follows an expired root, it says %q", said)
	}
	rehearsal := bank.Nodes[0].Chain
	bank.Nodes[0].Chain = bank.Nodes[1].Chain
	trust(-time.Hour)
	if said := n.notice("cosmos", "root", "bank"); !strings.Contains(said, "has the hash") {
		t.Errorf("from an expired root, it says %q", said)
	}
	bank.Nodes[0].Chain = maps.Clone(bank.Nodes[1].Chain)
	bank.Nodes[0].Chain[adapter.SettingGRPC] = "passthrough:///" + bank.Nodes[1].Chain[adapter.SettingGRPC]
	trust(-time.Hour)
	if said := n.complaint("cosmos", "root", "bank"); !strings.Contains(said, "under another address") {
		t.Errorf("where one full node has two names, it says %q", said)
	}
	bank.Nodes[0].Chain = rehearsal
	for root, want := range map[string]string{
		"?": "base64", "AAAA": "trust root of a Cosmos chain",
		base64.StdEncoding.EncodeToString(rootOf(bank.Nodes[1], "bank", -time.Hour)): "expired",
	} {
		if said := n.complaint("cosmos", "trust", "bank", root); !strings.Contains(said, want) {
			t.Errorf("trusting %q gives %q", root, said)
		}
	}
	trust(time.Hour)
	stopTrue()
	if said := n.complaint("cosmos", "root", "bank"); !strings.Contains(said, "does not follow from the trust root") {
		t.Errorf("with only the rehearsal in reach, it says %q", said)
	}
}

func TestTheFirstRootComesWithAHashToCompare(t *testing.T) {
	n := generateEchoes(t, 1)
	first := n.Ledger("bank").Nodes[0]
	n.apart(first, "bank-7", nil)
	said := n.notice("member", "init", "shop", "--engine", "cosmos", "--validators", "1", "--dir", t.TempDir(),
		"--chain", "rpc="+first.Chain[adapter.SettingRPC]+",grpc="+first.Chain[adapter.SettingGRPC])
	found := regexp.MustCompile(`block (\d+) of chain "bank-7" has the hash (\w+)`).FindStringSubmatch(said)
	if found == nil {
		t.Fatalf("it says %q", said)
	}
	height, _ := strconv.ParseInt(found[1], 10, 64)
	block, err := n.fullNode("bank", 0).RPC.Block(n.ctx, &height)
	if must(t, err); block.BlockID.Hash.String() != found[2] {
		t.Errorf("it says %q, and the hash is %s", said, block.BlockID.Hash)
	}
}
