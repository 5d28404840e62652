package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestServicesCallersAndTokens(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("admin service add customs/desk nope", 1, `no contract "nope"`)
	o.Expect("admin service add customs/desk echo", 0, "final at height")
	o.Expect("admin service add customs/desk echo", 0, "already so")
	o.Expect("call port/echo customs/desk", 1, "rolled back: not allowed")
	o.Expect("admin caller add customs/desk port/echo", 0)
	o.Expect("admin service add customs/desk echo", 1, "exists, with other settings")
	o.Expect("call port/echo customs/desk", 0, "executed")
	o.Expect("admin caller remove customs/desk port/*", 1, "its callers are port/echo")
	o.Expect("admin caller remove customs/desk port/echo", 0)
	o.Expect("call port/echo customs/desk", 1, "rolled back: not allowed")

	as := " --token-file " + o.Layout.Token("customs", "clerk")
	o.Expect("admin token create customs clerk --services dsek", 1, `no service "dsek"`)
	o.Expect("admin token create customs clerk --services desk", 0, "token_file: ")
	o.Expect("admin token create customs clerk --services desk", 0, "already so", "token_file: ")
	o.Eventually("call customs/desk port/echo"+as, "verdict executed")
	o.Expect("call customs/echo port/echo"+as, 1, "not saved")
	revoked, err := os.ReadFile(o.Layout.Token("customs", "clerk"))
	o.Must(err)
	o.Expect("admin token remove customs clerk", 0)
	o.Eventually("call customs/desk port/echo"+as, "not registered")
	o.Expect("admin token create customs clerk --services desk", 0)
	if fresh, _ := os.ReadFile(o.Layout.Token("customs", "clerk")); bytes.Equal(fresh, revoked) {
		t.Error("a revoked token came back with its name")
	}

	o.Expect("admin peer raise customs port --accept pair_calls=5", 1, "cannot be lowered")
	o.Expect("admin peer raise customs port --accept pairs=300000", 2, "unknown field")
	raiseSend := "admin peer raise port customs --send pair_calls=300000 --keys " + adminKeyOnly(o, "port")
	o.Expect(raiseSend, 1, "customs does not say that it accepts", "--accept pair_calls=300000")
	o.Expect("admin peer raise customs port --accept pair_calls=300000", 0)
	o.Expect(raiseSend, 0)
	o.Expect("admin show customs", 0, "port quorum 262144/300000", "clerk desk")
	o.Stop("customs.node0")
	o.Expect(strings.Replace(raiseSend, "300000", "400000", 1), 1, "ask customs what it accepts", "nothing was sent")
}

// R16: relays and gateways are replaced while the network runs.
func TestReplaceRelayAndGateway(t *testing.T) {
	o := testnet.Running(t)
	scratch := testnet.New(t)
	scratch.OK("init")
	o.Expect("admin relay add second", 0, "port add relay second", "customs add relay second")
	o.Expect("admin gateway add port door "+scratch.Network().Ledgers[0].Gateways[0].Address, 0, "certificate: ")
	o.Start()
	o.Expect("admin relay remove relay-0", 0)
	o.Expect("admin relay remove relay-9", 1, "no relay")
	o.Expect("admin gateway remove port port.gateway0", 0)
	o.Group.Process("relay-0").Kill()
	o.Group.Process("port.gateway0").Kill()
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Expect("status port customs", 0, "second")
}

func adminKeyOnly(o *testnet.Operator, ledger string) (keys string) {
	elsewhere := netfile.In(o.TempDir())
	o.Must(identity.WriteSecret(elsewhere.AdminKey(ledger), []byte(readFile(o, o.Layout.AdminKey(ledger)))))
	return elsewhere.Keys
}

// R14: members found a network, one rotates, and a third joins. None ever sees another's keys.
func TestMembersFoundAndJoin(t *testing.T) {
	t.Parallel()
	member := func(name string) (*testnet.Operator, string) {
		o := testnet.New(t)
		o.OK(append([]string{"member", "init", name, "--name", "harbour", "--relays", "1"}, testnet.Quick...)...)
		return o, filepath.Join(o.Layout.Dir, name+".member.toml")
	}
	file := func(o *testnet.Operator) []byte {
		content, err := os.ReadFile(o.Layout.File)
		o.Must(err)
		return content
	}
	port, portFile := member("port")
	bank, bankFile := member("bank")
	port.OK("member", "assemble", portFile, bankFile)
	bank.OK("member", "assemble", bankFile, portFile)
	if !bytes.Equal(file(port), file(bank)) {
		t.Error("the members assembled different files")
	}
	port.Start()
	bank.Start()
	port.Expect("call port/echo bank/echo", 0, "executed")
	port.Expect("admin show bank", 1, "the admin key of ledger bank")
	port.Expect("status", 0, "answers; its admin key is not here")
	port.Expect("admin rotate port --keys "+adminKeyOnly(port, "port"), 1, "`ferry member key NODE`")
	port.Expect("admin rotate port", 0, "final at height")
	key := strings.TrimSpace(bank.OK("member", "key", "bank.node0"))
	port.Expect("call port/echo bank/echo", 0, "executed")

	customs, customsFile := member("customs")
	port.Expect("member add "+customsFile, 0, "port add peer customs", "port add relay customs.relay-0")
	port.Expect("member add "+customsFile, 0, "already so")
	bank.Expect("member add "+customsFile, 0, "bank add peer customs")
	port.OK("member", "export", portFile+".now")
	bank.OK("member", "export", bankFile+".now")
	customs.OK("member", "assemble", customsFile, portFile+".now", bankFile+".now")
	bank.Expect("admin rotate bank --validators "+key, 0)
	customs.Start()
	// The founders' relays learn of the new ledger from their files.
	customs.Stop("customs.relay-0")
	customs.Expect("call customs/echo port/echo", 0, "executed")
	// The new relay carries the founders' routes alone.
	customs.Start()
	port.Stop("port.relay-0")
	bank.Stop("bank.relay-0")
	bank.Expect("call bank/echo customs/echo", 0, "executed")
	port.Expect("call port/echo bank/echo", 0, "index 3", "executed")

	_, impostorFile := member("bank")
	port.Expect("member add "+impostorFile, 1, "a different ledger named bank")
}

// R14 on CometBFT, where each validator is a process.
func TestCometLedgerRotatesAndHalts(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("member", "init", "bank", "--engine", "comet", "--block-ms", "200", "--relays", "1")
	o.OK(append([]string{"member", "init", "port", "--relays", "0"}, testnet.Quick...)...)
	o.OK("member", "assemble", filepath.Join(o.Layout.Dir, "bank.member.toml"),
		filepath.Join(o.Layout.Dir, "port.member.toml"))
	o.Start()
	o.Expect("call bank/echo port/echo", 0, "executed")
	o.Expect("admin rotate bank --replace 1", 0, "final at height")
	o.Expect("call bank/echo port/echo", 0, "index 2", "executed")
	o.Stop("bank.node2", "bank.node3")
	o.Expect("doctor", 1, "ledger: bank", "bank.node2", "bank.node3")
}

// A removal that timed out may have taken effect, and is run again.
func TestARemovalCanBeRepeatedButNotMistyped(t *testing.T) {
	o := testnet.Running(t)
	o.Eventually("admin show port", "SERVICE")
	before, err := os.ReadFile(o.Layout.File)
	o.Must(err)
	for _, removal := range []string{"admin token remove port app", "admin gateway remove port port.gateway0"} {
		o.Expect(removal+"x", 1, "is not registered")
		o.Expect(removal, 0, "final at height")
		o.Expect(removal, 0, "already so")
	}
	o.Must(os.WriteFile(o.Layout.File, before, 0o600))
	o.Expect("admin gateway remove port port.gateway0", 0, "already so", "updated")
}
