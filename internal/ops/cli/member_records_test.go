package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// founded returns two members with a relay each, not yet started. edit may change their files first.
func founded(t *testing.T, edit func(*netfile.Network)) (port, bank *testnet.Operator) {
	t.Parallel()
	port, bank = testnet.New(t), testnet.New(t)
	files := []string{initMember(port, "port", "--relays", "1"), initMember(bank, "bank", "--relays", "1")}
	for _, file := range files {
		part, err := netfile.Load(file)
		port.Must(err)
		edit(part)
		port.Must(part.Write(file))
	}
	for _, o := range []*testnet.Operator{port, bank} {
		o.OK(append([]string{"member", "assemble"}, files...)...)
		t.Cleanup(o.LogOnFailure)
	}
	return port, bank
}

func twoMembers(t *testing.T) (port, bank *testnet.Operator) {
	port, bank = founded(t, func(*netfile.Network) {})
	port.Start()
	bank.Start()
	return port, bank
}

// approveIn finds the command that some output tells other members to run.
func approveIn(output string) string {
	return regexp.MustCompile(`member approve \S+ [0-9a-f-]+`).FindString(output)
}

// rollOf returns the address and fingerprint that `join` and `fetch` take.
func rollOf(o *testnet.Operator) string {
	var roll struct{ Address, Fingerprint string }
	o.Decode(o.OK("member", "list", "--json"), &roll)
	return roll.Address + " " + roll.Fingerprint
}

func spareAddress(o *testnet.Operator) string {
	spare := testnet.New(o.TB)
	spare.OK("init", "--ledgers", "spare")
	testnet.KeepPorts(o.TB, spare.Network())
	return spare.Network().Ledgers[0].Nodes[0].Address
}

func TestJoiningNeedsTheFingerprints(t *testing.T) {
	port, bank := twoMembers(t)
	customs, stale := testnet.New(t), rollOf(port)
	bank.Expect("admin rotate bank", 0)
	bank.Expect("call bank/echo port/echo", 0, "executed")
	customs.Expect("member join customs "+stale, 1, "do not have that fingerprint")
	customs.Expect("member join bank "+rollOf(port), 1, "has or had a member named bank")
	if entries, _ := os.ReadDir(customs.Layout.Dir); len(entries) > 0 {
		t.Errorf("a refusal left %v", entries)
	}
	approve := approveIn(customs.OK(append(strings.Fields("member join customs "+rollOf(port)), testnet.Quick...)...))
	customs.Start()
	port.Expect(approve+"0", 1, "no member with that fingerprint")
	customs.Expect("call customs/echo bank/echo --key early --detach", 0)
	bank.Expect(approve, 0, "add peer customs final", "approve customs final")
	bank.Expect(approve, 0, "approve customs already so")
	customs.Eventually("trace early", "executed")
	port.Expect("call port/echo customs/echo", 1)

	// This rotation is on no route to customs, and the approval says what that needs.
	port.Expect("admin rotate port", 0)
	trust := regexp.MustCompile("admin peer trust [^`]*").FindString(port.OK(strings.Fields(approve)...))
	customs.Expect(trust, 0, "final at height")
	port.Expect("call port/echo customs/echo", 0, "executed")
}

func TestRecordKeyIsReplacedByHand(t *testing.T) {
	port, bank := twoMembers(t)
	port.Expect("admin relay add bank.relay-1", 1, "bank's to change")
	old := readFile(bank, bank.Layout.RecordKey("bank"))
	approve := approveIn(bank.OK("member", "publish", "bank", "--new-key"))
	bank.Expect("admin relay add bank.relay-1", 0, "not_yet_at: [port]")
	port.Expect(approve, 1, "--replace-key")

	replaced := approve
	approve = approveIn(bank.OK("member", "publish", "bank", "--new-key"))
	port.Expect(replaced+" --replace-key", 1, "no member with that fingerprint")
	port.Expect(approve, 1, "--replace-key")
	port.Expect(approve+" --replace-key", 0, "approve bank final")
	bank.Expect("admin relay remove bank.relay-0", 0)
	port.Eventually("member list", "bank active 4 1")

	bank.Must(os.WriteFile(bank.Layout.RecordKey("bank"), []byte(old), 0o600))
	bank.Expect("admin relay add bank.relay-2", 1, "not the record key that the network has")
}

func TestNetworkWithoutRecordsGainsThem(t *testing.T) {
	port, bank := founded(t, func(part *netfile.Network) { part.Members = nil })
	for _, o := range []*testnet.Operator{port, bank} {
		o.Must(os.RemoveAll(filepath.Join(o.Layout.Keys, "members")))
		o.Start()
	}
	bank.Expect("admin node move bank bank.node0 "+spareAddress(bank), 1, "member publish")
	port.Expect("member publish bank", 1, "not a member that is administered here")
	port.Expect(approveIn(bank.OK("member", "publish", "bank")), 0, "add peer bank already so", "approve bank final")
	bank.Expect(approveIn(port.OK("member", "publish", "port")), 0)

	// The node, its gateway and the other member's relay all follow with no restart.
	bank.Stop("bank.relay-0")
	address := spareAddress(bank)
	bank.Expect("admin node move bank bank.node0 "+address, 0, "record: 2")
	bank.Eventually("member list", address)
	bank.Expect("call bank/echo port/echo", 0, "executed")
	port.Expect("doctor", 0)
}

func TestSuspendListAndRetire(t *testing.T) {
	port, bank := twoMembers(t)
	port.Expect("admin peer suspend port bank", 0, "final at height")
	port.Expect("call port/echo bank/echo", 1, "port has suspended bank")
	bank.Expect("call bank/echo port/echo", 1, "not allowed")
	port.Expect("admin peer resume port bank", 0)
	bank.Expect("call bank/echo port/echo", 0, "executed")

	bank.Stop("bank.node0")
	port.Expect("call port/echo bank/echo --key lost --lane 3 --detach", 0)
	port.Expect("admin peer calls port bank", 0, "port/echo bank/echo 3 1", `"lost"`, "Listed 1 call, of 1 unsettled")
	port.Expect("admin peer calls port nobody", 1, "no peer")
	port.RunsOut("member retire port --wait 2s", "bank", "--without")
	port.Expect("call port/echo bank/echo", 1, "port is retiring")

	bank.Start()
	port.Expect("member retire port", 0, "close the routes")
	port.Expect("trace lost", 0, "executed")
	bank.Eventually("call bank/echo port/echo", "port is retired")
	port.Stop("port.node0")
	bank.Expect("doctor", 0)
	port.Start("port.node0")
	port.Expect("member retire port --undo", 0)
	bank.Eventually("member list", "port active")
	port.Expect("call port/echo bank/echo --lane 3", 0, "index 2", "executed")
}

func TestGatewayOnANewMachine(t *testing.T) {
	port, _ := twoMembers(t)
	machine := testnet.New(t)
	machine.Expect("member fetch "+rollOf(port), 0)
	key := strings.TrimSpace(machine.OK("member", "key", "port.gateway1"))
	port.Expect(fmt.Sprintf("admin gateway add port port.gateway1 %s --key %s", spareAddress(port), key), 0)
	machine.Expect("member fetch "+rollOf(port), 0)
	machine.Start()
	if !strings.Contains(readFile(machine, machine.Layout.Certificate("port.gateway1")), "CERTIFICATE") {
		t.Error("the gateway has no certificate")
	}
	port.Stop("port.gateway0")
	port.Expect("admin gateway remove port port.gateway0", 0)
	port.Expect("call port/echo bank/echo", 0, "executed")
}

func TestUpStartsARelayThatIsAdded(t *testing.T) {
	port, bank := founded(t, func(part *netfile.Network) { part.Relays = nil })
	bank.Start()
	_, interrupt := up(port)
	defer interrupt()
	port.Expect("admin relay add port.relay-7", 0)
	port.Expect("call port/echo bank/echo", 0, "executed")
}

func TestExportHasRelaysWhoseKeysHaveMoved(t *testing.T) {
	port, _ := twoMembers(t)
	file := filepath.Join(t.TempDir(), "port.toml")
	port.Expect("member export "+file+" --keys "+adminKeyOnly(port, "port"), 0, "1 ledger and 1 relay")
	port.Expect("validate "+file, 0, "port.relay-0")
}

func TestAnAppThatGetsWhatTheCommandsNameFollowsAChangeOfGateways(t *testing.T) {
	port, app := soleMember(t), testnet.New(t)
	records := netfile.RecordsDir(port.Layout.File)
	port.Expect("admin gateway add port port.door "+spareAddress(port), 0, records)
	port.Expect("admin gateway remove port port.gateway0", 0, records)
	app.Must(os.WriteFile(app.Layout.File, []byte(readFile(port, port.Layout.File)), 0o600))
	app.Must(os.CopyFS(netfile.RecordsDir(app.Layout.File), os.DirFS(records)))
	if gateways := app.Network().Ledger("port").Gateways; len(gateways) != 1 || gateways[0].Name != "port.door" {
		t.Errorf("the app has the gateways %v", gateways)
	}
}
