package main

import (
	"encoding/base64"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

// generateEchoes writes a chain and a simulated ledger that can call each other's echo, with one relay.
func generateEchoes(t *testing.T, adapters int) *network {
	echo := netfile.Service{Name: "echo", Contract: broker.Echo, Callers: []string{"*"}}
	bank := exampleChain("bank", adapters, 200, nil)
	bank.Services = append(bank.Services, echo)
	port := netfile.LedgerPlan{Ledger: netfile.Ledger{Name: "port", BlockMS: 200, Services: []netfile.Service{echo}}}
	return generate(t, netfile.Plan{Name: "echoes", Relays: 1, Ledgers: []netfile.LedgerPlan{bank, port}})
}

// echoes starts that network, and returns once a call has crossed it.
func echoes(t *testing.T, adapters int) *network {
	n := generateEchoes(t, adapters)
	n.start()
	n.ferry("call", "port/echo", "bank/echo", "first", "--wait", "2m")
	return n
}

// complaint returns what a command says if it fails, and nothing if it succeeds.
func (n *network) complaint(args ...string) string {
	command := exec.CommandContext(n.ctx, os.Args[0], append(args, "--dir", n.layout.Dir)...)
	command.Env = append(os.Environ(), asCommand+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		return string(output)
	}
	return ""
}

func TestAnAdapterOutOfCoinsIsNamedAndPassedOver(t *testing.T) {
	n := echoes(t, 2)
	node := n.fullNode("bank", 0)
	accountOf := func(keyFile string) *link.Account {
		account, err := local.Account(n.ctx, node, n.key(keyFile))
		must(t, err)
		return account
	}
	// A transfer with this much gas costs a fee of under 300.
	move := func(from, to *link.Account, amount int64) {
		_, err := from.Send(n.ctx, 100_000, &banktypes.MsgSend{
			FromAddress: from.Address, ToAddress: to.Address,
			Amount: sdk.NewCoins(sdk.NewInt64Coin(sdk.DefaultBondDenom, amount)),
		})
		must(t, err)
	}
	admin := accountOf(n.layout.AdminKey("bank"))
	// Whichever adapter the relay and the gateway use, one of the rounds empties it.
	for _, name := range []string{"bank.node0", "bank.node1"} {
		adapter := accountOf(n.layout.ProcessKey(name))
		n.await("a quiet network", func() bool { return n.complaint("doctor") == "" })
		held, err := banktypes.NewQueryClient(node.GRPC).Balance(n.ctx,
			&banktypes.QueryBalanceRequest{Address: adapter.Address, Denom: sdk.DefaultBondDenom})
		must(t, err)
		// This pays for some of the largest transactions, but not for ten.
		const low = 200_000
		move(adapter, admin, held.Balance.Amount.Int64()-low)
		n.await("doctor to warn of "+name, func() bool {
			return strings.HasPrefix(n.complaint("doctor"), "low funds: "+name)
		})
		held, err = banktypes.NewQueryClient(node.GRPC).Balance(n.ctx,
			&banktypes.QueryBalanceRequest{Address: adapter.Address, Denom: sdk.DefaultBondDenom})
		must(t, err)
		move(adapter, admin, held.Balance.Amount.Int64()-300)
		n.await("doctor to name "+name, func() bool {
			said := n.complaint("doctor")
			return strings.HasPrefix(said, "blocked adapter: "+name) && strings.Contains(said, adapter.Address)
		})
		n.ferry("call", "bank/echo", "port/echo", name, "--wait", "2m")
		move(admin, adapter, 1_000_000_000)
	}
	n.await("doctor to see the coins", func() bool { return n.complaint("doctor") == "" })
}

func TestTheAdminIsRefusedWhatTheChainCouldNotUse(t *testing.T) {
	n := echoes(t, 1)
	said := n.complaint("admin", "peer", "raise", "bank", "port", "--accept", "delivery_bytes=1000000")
	if !strings.Contains(said, "takes no transaction over 737280 bytes") {
		t.Errorf("raising delivery_bytes gives %q", said)
	}
	root, err := attestation.DecodeRoot(n.Ledger("bank").TrustRoot.Data)
	must(t, err)
	root.ExpiresMs = time.Now().Add(-time.Minute).UnixMilli()
	said = n.complaint("admin", "peer", "trust", "port", "bank", "--root",
		base64.StdEncoding.EncodeToString(root.TrustRoot().Data))
	if !strings.Contains(said, "has expired") {
		t.Errorf("trusting an expired root gives %q", said)
	}
}

// With tools of its own, a peer can raise what it sends without the chain's admin, and terms are never lowered.
func TestABacklogFitsTheChainWhateverThePeersTerms(t *testing.T) {
	n := echoes(t, 1)
	portAdmin, err := admin.Dial(n.Network, n.layout, n.Ledger("port"))
	must(t, err)
	defer portAdmin.Close()
	_, err = portAdmin.EditPeer(n.ctx, "bank", func(bank *registry.Peer) error {
		bank.Send.DeliveryBytes = 4 << 20
		return nil
	})
	must(t, err)
	n.group.Process("relay-0").Kill()
	port := n.client("port")
	var last client.Saved
	for range 8 {
		last, err = port.Send(n.ctx, client.Call{From: "echo", To: "bank/echo", Payload: make([]byte, 200<<10)})
		must(t, err)
	}
	n.restart("relay-0")
	_, err = port.Await(n.ctx, "echo", last)
	must(t, err)
}

// R22: to a peer whose root names another chain ID, a chain looks as it does after a restart under a new one.
func TestEachMembersDoctorSaysHowAChainIsTrustedAgain(t *testing.T) {
	n := echoes(t, 1)
	root, err := attestation.DecodeRoot(n.Ledger("bank").TrustRoot.Data)
	must(t, err)
	root.ChainID = "bank-0"
	n.ferry("admin", "peer", "trust", "port", "bank", "--root",
		base64.StdEncoding.EncodeToString(root.TrustRoot().Data))
	for own, peer := range map[string]string{"bank": "port", "port": "bank"} {
		alone := netfile.In(t.TempDir())
		key, err := os.ReadFile(n.layout.AdminKey(own))
		must(t, err)
		must(t, identity.WriteSecret(alone.AdminKey(own), key))
		n.ferry("call", own+"/echo", peer+"/echo", "--detach")
		var said string
		n.await("the doctor of "+own, func() bool {
			said = n.complaint("doctor", "--keys", alone.Keys)
			return strings.Contains(said, "another chain ID")
		})
		if !strings.Contains(said, "`ferry admin peer trust port bank --root DATA`") {
			t.Errorf("the doctor of %s says %q", own, said)
		}
	}
}

func TestAChainWithARecordGainsAnAdapter(t *testing.T) {
	n := echoes(t, 1)
	n.ferry("member", "publish", "bank")
	key := n.ferry("member", "key", "bank.node1", "--node")
	spare := generate(t, netfile.Plan{Name: "spare", Ledgers: []netfile.LedgerPlan{testnet.Ledger("spare")}})
	added := netfile.Node{Name: "bank.node1", Address: spare.Ledgers[0].Nodes[0].Address}
	must(t, added.Key.UnmarshalText([]byte(key)))
	n.ferry("admin", "node", "add", "bank", added.Name, added.Address, "--key", key)

	written, err := netfile.Load(n.layout.File)
	must(t, err)
	bank := written.Written().Ledger("bank")
	added.Chain = maps.Clone(bank.Nodes[0].Chain)
	delete(added.Chain, local.SettingP2P)
	bank.Nodes = append(bank.Nodes, added)
	must(t, written.Written().Write(n.layout.File))
	isOld := func(p netfile.Process) bool { return p.Name != added.Name }
	must(t, n.group.StartAll(n.ctx, launch.Specs(n.layout, slices.DeleteFunc(written.Written().Processes(), isOld))))
	// Only an adapter that follows its chain can know this.
	n.await("doctor to ask for its coins", func() bool {
		return strings.HasPrefix(n.complaint("doctor"), "blocked adapter: "+added.Name)
	})
	if shown := n.ferry("admin", "show", "bank"); !strings.Contains(shown, added.Name) ||
		strings.Contains(shown, "validator") {
		t.Errorf("want the new adapter, and no piece of the root as a validator:\n%s", shown)
	}
}

func TestNoCommandTakesTooFewAdaptersOffLoopback(t *testing.T) {
	n := echoes(t, 1)
	n.ferry("member", "publish", "bank")
	for want, args := range map[string][]string{
		"needs 3 adapters": {"admin", "node", "move", "bank", "bank.node0", "adapter.example:7000"},
		"--validators 3":   {"member", "init", "shop", "--engine=cosmos", "--hosts=a.example", "--validators=2"},
	} {
		if said := n.complaint(args...); !strings.Contains(said, want) {
			t.Errorf("%s says %q", args, said)
		}
	}
}
