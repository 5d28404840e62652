package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestServicesCallersAndTokens(t *testing.T) {
	o := running(t)
	o.expect("admin service add customs/desk nope", 1, `no contract "nope"`)
	o.expect("admin service add customs/desk echo", 0, "final at height")
	o.expect("admin service add customs/desk echo", 0, "already so")
	o.expect("call port/echo customs/desk", 1, "rolled back: not allowed")
	o.expect("admin caller add customs/desk port/echo", 0)
	o.expect("admin service add customs/desk echo", 1, "exists, with other settings")
	o.expect("call port/echo customs/desk", 0, "executed")
	o.expect("admin caller remove customs/desk port/*", 1, "its callers are port/echo")
	o.expect("admin caller remove customs/desk port/echo", 0)
	o.expect("call port/echo customs/desk", 1, "rolled back: not allowed")

	as := " --token-file " + o.layout.Token("customs", "clerk")
	o.expect("admin token create customs clerk --services dsek", 1, `no service "dsek"`)
	o.expect("admin token create customs clerk --services desk", 0, "token_file: ")
	o.eventually("call customs/desk port/echo"+as, "verdict executed")
	o.expect("call customs/echo port/echo"+as, 1, "not saved")
	revoked, err := os.ReadFile(o.layout.Token("customs", "clerk"))
	o.must(err)
	o.expect("admin token remove customs clerk", 0)
	o.eventually("call customs/desk port/echo"+as, "not registered")
	o.expect("admin token create customs clerk --services desk", 0)
	if fresh, _ := os.ReadFile(o.layout.Token("customs", "clerk")); bytes.Equal(fresh, revoked) {
		t.Error("a revoked token came back with its name")
	}

	o.expect("admin peer raise customs port --accept pair_calls=5", 1, "cannot be lowered")
	o.expect("admin peer raise customs port --accept pairs=300000", 2, "unknown field")
	o.expect("admin peer raise customs port --accept pair_calls=300000", 0)
	o.expect("admin show customs", 0, "port quorum 262144/300000", "clerk desk")
}

// R16: relays and gateways are replaced while the network runs.
func TestReplaceRelayAndGateway(t *testing.T) {
	o := running(t)
	scratch := newOperator(t)
	scratch.ok("init")
	o.expect("admin relay add second", 0, "port add relay second", "customs add relay second")
	o.expect("admin gateway add port door "+scratch.network().Ledgers[0].Gateways[0].Address, 0, "certificate: ")
	o.start()
	o.expect("admin relay remove relay-0", 0)
	o.expect("admin relay remove relay-9", 1, "no relay")
	o.expect("admin gateway remove port port.gateway0", 0)
	o.group.Process("relay-0").Kill()
	o.group.Process("port.gateway0").Kill()
	o.expect("call port/echo customs/echo", 0, "executed")
	o.expect("status port customs", 0, "second")
}

// R14: members found a network, one rotates, and a third joins. None ever sees another's keys.
func TestMembersFoundAndJoin(t *testing.T) {
	t.Parallel()
	member := func(name string) (*operator, string) {
		o := newOperator(t)
		o.ok(append([]string{"member", "init", name, "--name", "harbour", "--relays", "1"}, quick...)...)
		return o, filepath.Join(o.layout.Dir, name+".member.toml")
	}
	file := func(o *operator) []byte {
		content, err := os.ReadFile(o.layout.File)
		o.must(err)
		return content
	}
	port, portFile := member("port")
	bank, bankFile := member("bank")
	port.ok("member", "assemble", portFile, bankFile)
	bank.ok("member", "assemble", bankFile, portFile)
	if !bytes.Equal(file(port), file(bank)) {
		t.Error("the members assembled different files")
	}
	port.start()
	bank.start()
	port.expect("call port/echo bank/echo", 0, "executed")
	port.expect("admin show bank", 1, "the admin key of ledger bank")
	port.expect("status", 0, "answers; its admin key is not here")
	port.expect("admin rotate port", 0, "final at height")
	key := strings.TrimSpace(bank.ok("member", "key", "bank.node0"))
	port.expect("call port/echo bank/echo", 0, "executed")

	customs, customsFile := member("customs")
	port.expect("member add "+customsFile, 0, "port add peer customs", "port add relay customs.relay-0")
	port.expect("member add "+customsFile, 0, "already so")
	bank.expect("member add "+customsFile, 0, "bank add peer customs")
	customs.must(os.WriteFile(customs.layout.File, file(port), 0o600))
	customs.expect("member add "+customsFile, 0)
	bank.expect("admin rotate bank --validators "+key, 0)
	customs.start()
	// The founders' relays learn of the new ledger from their files.
	customs.stop("customs.relay-0")
	customs.expect("call customs/echo port/echo", 0, "executed")
	// The new relay carries the founders' routes alone.
	customs.start()
	port.stop("port.relay-0")
	bank.stop("bank.relay-0")
	bank.expect("call bank/echo customs/echo", 0, "executed")
	port.expect("call port/echo bank/echo", 0, "index 3", "executed")

	_, impostorFile := member("bank")
	port.expect("member add "+impostorFile, 1, "a different ledger named bank")
}
