package netfile_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

func plan(ledgers ...string) netfile.Plan {
	plan := netfile.Plan{Name: "test", Relays: 2, RelayPrefix: ledgers[0] + ".relay"}
	for _, name := range ledgers {
		plan.Ledgers = append(plan.Ledgers, netfile.LedgerPlan{Ledger: netfile.Ledger{
			Name: name, Services: []netfile.Service{{Name: "echo", Contract: "echo", Callers: []string{"*"}}},
		}})
	}
	return plan
}

func generate(t *testing.T, plan netfile.Plan) (*netfile.Network, netfile.Layout) {
	t.Helper()
	layout := netfile.In(t.TempDir())
	network, err := netfile.Generate(layout, plan)
	if err != nil {
		t.Fatal(err)
	}
	return network, layout
}

func load(t *testing.T, text string) (*netfile.Network, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "network.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return netfile.Load(path)
}

func text(t *testing.T, layout netfile.Layout) string {
	t.Helper()
	content, err := os.ReadFile(layout.File)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestGenerate(t *testing.T) {
	p := plan("port", "bank")
	p.Ledgers[1].Engine = netfile.Comet
	network, layout := generate(t, p)
	for name, saved := range map[string]string{
		"as written": text(t, layout),
		"on Windows": "\uFEFF" + strings.ReplaceAll(text(t, layout), "\n", "\r\n"),
	} {
		if loaded, err := load(t, saved); err != nil || !reflect.DeepEqual(loaded, network) {
			t.Errorf("%s: loaded %+v, %v, want %+v", name, loaded, err, network)
		}
	}
	for _, process := range network.Processes() {
		if _, err := identity.LoadKeyFor(layout.ProcessKey(process.Name), process.Key); err != nil {
			t.Error(err)
		}
		if host, port, err := net.SplitHostPort(process.Address); err == nil {
			if number, _ := strconv.Atoi(port); host != "127.0.0.1" || number >= 16384 {
				t.Errorf("%s is at %s, want loopback below 16384", process.Name, process.Address)
			}
		}
	}
	token, err := identity.LoadToken(layout.Token("port", netfile.AppToken))
	if err != nil || identity.HashToken(token) != network.Ledgers[0].Tokens[0].Hash ||
		strings.Contains(text(t, layout), token) {
		t.Errorf("the file should hold the token's hash and not the token: %v", err)
	}
	if root := network.Genesis(&network.Ledgers[1]).Root; !root.Equal(comet.Root(quorum.Validators(root.Data))) {
		t.Errorf("the trust root of a CometBFT ledger is %+v", root)
	}
	if _, err := netfile.Generate(layout, p); !errors.Is(err, fs.ErrExist) {
		t.Errorf("generating over a network: %v", err)
	}
}

func TestBadPlanLeavesNothing(t *testing.T) {
	far := plan("port")
	far.BasePort = 16383
	for name, bad := range map[string]netfile.Plan{
		"path": plan("../port"), "twice": plan("port", "port"), "ports": far,
	} {
		dir := t.TempDir()
		_, err := netfile.Generate(netfile.In(filepath.Join(dir, "net")), bad)
		if entries, _ := os.ReadDir(dir); err == nil || len(entries) > 0 {
			t.Errorf("%s: got %v and %d files", name, err, len(entries))
		}
	}
}

func TestHostsGetEqualShares(t *testing.T) {
	p := plan("a", "b", "c", "d")
	p.Hosts, p.Relays, p.BasePort = []string{"one.example", "two.example"}, 6, 7000
	network, _ := generate(t, p)
	shares := map[string]int{}
	for _, process := range network.Processes() {
		shares[process.Host]++
	}
	if want := map[string]int{"one.example": 7, "two.example": 7}; !reflect.DeepEqual(shares, want) {
		t.Errorf("got %v, want %v", shares, want)
	}
}

func TestMistakesNameLineAndField(t *testing.T) {
	network, layout := generate(t, plan("port", "bank"))
	good, bank := text(t, layout), network.Ledgers[1]
	for _, c := range []struct{ old, new, want string }{
		{"block_steps =", "block_step =", "ledgers[1].block_step: unknown field"},
		{"block_ms = 1000", "block_ms = '1000'", "ledgers[1].block_ms: "},
		{"block_ms = 1000", "block_ms = 0", "ledgers[1].block_ms: cannot be zero"},
		{"block_mib = 32", "block_mib = -1", "ledgers[1].block_mib: is -1"},
		{"engine = 'sim'", "engine = 'evm'", `ledgers[1].engine: "evm" is not an engine`},
		{"name = 'bank'", "name = 'port'", "ledgers[1].name: port is already used by ledgers[0].name"},
		{"name = 'bank.node0'", "name = '..'", `ledgers[1].nodes[0].name: ".." is not a name`},
		{bank.Admin.String(), "abc", `ledgers[1].admin: "abc" is not a public key`},
		{bank.Gateways[0].Key.String(), network.Relays[0].Key.String(), "ledgers[1].gateways[0].key: "},
		{bank.Validators[2].String(), bank.Validators[0].String(), "ledgers[1].validators[2]: "},
		{bank.Nodes[0].Address, "0.0.0.0:7000", "ledgers[1].nodes[0].address: "},
		{"engine = ", "site = 'Far East'\nengine = ", "ledgers[1].site: "},
		{bank.Nodes[0].Address, "localhost", "ledgers[1].nodes[0].address: "},
		{"callers = ['*']", "callers = ['port']", "ledgers[1].services[0].callers[0]: "},
		{
			"services = ['*']", "services = ['nope']",
			`ledgers[1].tokens[0].services[0]: the ledger has no service "nope"`,
		},
		{"route_calls = 1048576", "route_calls = 10", "ledgers[1].terms.route_calls: is 10"},
	} {
		at := strings.LastIndex(good, c.old)
		_, err := load(t, good[:at]+c.new+good[at+len(c.old):])
		want := fmt.Sprintf("network.toml:%d: %s", 1+strings.Count(good[:at], "\n"), c.want)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", c.new, err, want)
		}
	}
}

// A validator that comes back empty derives its genesis again, from whatever the file has become.
func TestChangesLeaveEveryGenesisAlone(t *testing.T) {
	_, layout := generate(t, plan("port", "bank"))
	network, err := netfile.Edit(layout.File)
	if err != nil {
		t.Fatal(err)
	}
	before := map[string]string{}
	check := func(change string) {
		t.Helper()
		if err := network.Save(); err != nil {
			t.Fatal(err)
		}
		loaded, err := netfile.Load(layout.File)
		if err != nil {
			t.Fatal(err)
		}
		for i, l := range loaded.Ledgers {
			genesis := loaded.Genesis(&loaded.Ledgers[i])
			if old, ok := before[l.Name]; ok && old != string(genesis.Encode()) {
				t.Errorf("%s changed the genesis of %s", change, l.Name)
			}
			before[l.Name] = string(genesis.Encode())
		}
	}
	check("nothing")
	network.RemoveRelay("port.relay-0")
	check("removing a relay")
	network.RemoveGateway(&network.Ledgers[0], "port.gateway0")
	check("removing a gateway")
	rotated := []identity.PublicKey{identity.Public(identity.NewKey())}
	network.Ledgers[0].Rotations = []netfile.Rotation{{Edition: network.NextEdition(), Validators: rotated}}
	check("a rotation")

	newcomer := plan("customs")
	newcomer.Hosts = []string{"customs.example"}
	member, _ := generate(t, newcomer)
	for range 2 {
		if err := network.Add(member, network.NextEdition()); err != nil {
			t.Fatal(err)
		}
		check("a new member")
	}
	slices.Reverse(network.Relays)
	if network.Save() == nil {
		t.Error("a change that no edition records was saved")
	}
	if err := network.Write(layout.File); err != nil {
		t.Fatal(err)
	}
	if network, err = netfile.Edit(layout.File); err != nil {
		t.Fatal(err)
	}
	check("reordering")

	// R14: the newcomer starts from the keys that its peer has by then.
	genesis := network.Genesis(network.Ledger("customs"))
	if len(genesis.Relays) != 3 || !genesis.Peers[1].Root.Equal(network.TrustRoot(network.Ledger("port"), rotated)) {
		t.Errorf("the newcomer's genesis is %s", genesis.Encode())
	}
	impostor, _ := generate(t, newcomer)
	if err := network.Add(impostor, network.NextEdition()); err == nil {
		t.Error("a second member took the name customs")
	}
}
