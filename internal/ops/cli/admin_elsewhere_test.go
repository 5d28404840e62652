package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// These commands run on machines whose files lack a key, or lack what was done on another machine.

func TestACommandThatLacksAKeyFails(t *testing.T) {
	port, _ := twoMembers(t)
	for _, line := range []string{
		"admin relay remove bank.relay-0", "admin relay add bank.relay-0", "member drop bank",
		"member add " + initMember(testnet.New(t), "mint"),
	} {
		port.Expect(line+" --keys "+t.TempDir(), 1, "admin key of no ledger")
	}
}

func TestARelayIsNotHalfRemoved(t *testing.T) {
	port := soleMember(t)
	second := colleague(port, "second", "admin")
	second.Expect("admin relay remove port.relay-0", 1, "only the record key of port")
	second.Expect("admin relay remove port.relay-0 --ledger port", 0, "final at height")
	port.Expect("admin relay add port.relay-0", 0, "let port.relay-0 back in final at height")
}

func TestTheOnlyAdminCannotBeReplacedByATypedKey(t *testing.T) {
	port := soleMember(t)
	port.Expect("admin key add port admin "+anyKey(), 1, "no admin for good")
	colleague(port, "second", "admin").Expect("admin key add port admin "+anyKey(), 0, "final at height")
}

func TestAnExportHasTheValidatorsInOffice(t *testing.T) {
	port := soleMember(t)
	second, file := colleague(port, "second", "admin"), filepath.Join(t.TempDir(), "port.toml")
	port.Expect("admin rotate port", 0)
	second.Expect("member export "+file, 0)
	exported, err := netfile.Load(file)
	port.Must(err)
	if roots := port.Network().Ledger("port").Roots(); !exported.Ledger("port").GenesisRoot().Equal(roots[1]) {
		t.Errorf("the file has the validators %v", exported.Ledger("port").Validators)
	}
}

func TestAPeerThatAnotherAdminDroppedIsNotForgotten(t *testing.T) {
	port := soleMember(t)
	second := colleague(port, "second", "admin")
	shareRecordKey(port, second)
	port.Expect("member add "+initMember(testnet.New(t), "mint"), 0)
	port.Expect("member drop mint", 0)
	second.Expect("member add "+initMember(testnet.New(t), "mint"), 1, "had a member named mint")
	second.RunsOut("member retire port --wait 3s", "cannot ask the peer mint")
}

func fetchLine(o *testnet.Operator, ledger ...string) string {
	words := strings.Fields(o.OK(append([]string{"member", "list"}, ledger...)...))
	return strings.Join(words[len(words)-2:], " ")
}

func TestAMachineThatMissedEveryChangeOfNodesFindsItsLedgerAndSeatsNoRetiredKey(t *testing.T) {
	port := soleMember(t, "--engine", "comet", "--validators", "1")
	second, reader := colleague(port, "second", "admin"), colleague(port, "oncall", "reader")
	shareRecordKey(port, second)
	port.Expect("admin rotate port", 0)
	l := port.Network().Ledger("port")
	retired := filepath.Join(port.Layout.SigningKeys(l, 0), validatorsOf(port, "port")+".key")
	secret := readFile(port, retired)
	port.Expect(fmt.Sprintf("admin node add port port.node1 %s --consensus %s", spareAddress(port),
		spareAddress(port)), 0)
	port.Start("port.node1")
	port.Expect("admin rotate port --validators "+port.OK("member", "key", "port.node1"), 0)

	reader.Eventually("admin log port --wait 10s", "rotate to")

	// The node deletes no file of this name.
	port.Must(os.WriteFile(strings.TrimSuffix(retired, ".key")+"-copy.key", []byte(secret), 0o600))
	first := l.Nodes[0]
	second.RunsOut(fmt.Sprintf("admin node add port port.node0 %s --consensus %s --key %s --replace port.node1",
		first.Address, first.ConsensusAddress, first.Key)+" --wait 8s", "never had a seat")
}

func TestANodeDeletesItsRetiredKeys(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			port := soleMember(t, "--engine", engine, "--validators", "1")
			elsewhere, l := colleague(port, "second", "admin"), port.Network().Ledger("port")
			for range 2 {
				retired := elsewhere.Network().Ledger("port").LatestValidators()[0]
				elsewhere.Expect("admin rotate port --validators "+port.OK("member", "key", "port.node0"), 0)
				waitUntil(port, "the retired key is gone", func() bool { return port.Layout.Holder(l, retired) < 0 })
				port.Stop("port.node0")
				port.Start("port.node0")
			}
			elsewhere.Eventually("admin key-window port 2h", "set the key window")
		})
	}
}

func TestNoNodeIsMadeFromAnotherLedgersFile(t *testing.T) {
	port, bank := twoMembers(t)
	port.Expect("admin rotate port", 0)
	port.Expect("call port/echo bank/echo", 0, "executed")
	for source, code := range map[*testnet.Operator]int{port: 0, bank: 1} {
		machine := testnet.New(t)
		machine.Expect("member fetch "+fetchLine(source), 0)
		machine.Expect("member key port.node1 --node", code)
		if code != 0 { // With keys from a backup, nobody runs that command.
			copyDir(port, port.Layout.Keys, machine.Layout.Keys)
			machine.Expect("ledger port.node0 --listen 127.0.0.1:0", 1, "lacks the first validators")
		}
	}
}

// No rotation leads from the validators in the second admin's file to bank's own, as after a reseat.
func TestAPeerIsAskedUnderTheValidatorsThatTheLedgerTrusts(t *testing.T) {
	t.Parallel()
	port := testnet.New(t)
	port.OK("member", "assemble", initMember(port, "port", "--relays", "1"),
		initMember(port, "bank", "--relays", "0", "--engine", "comet", "--validators", "1"))
	port.Start()
	second := colleague(port, "second", "admin")
	shareRecordKey(port, second)
	former := strings.Replace(readFile(port, port.Layout.File), validatorsOf(port, "bank"), anyKey(), 1)
	port.Must(os.WriteFile(second.Layout.File, []byte(former), 0o600))
	second.Eventually("member approvals port", "Approved by: bank")
	second.Expect("member retire port", 0, "close the routes")
}

func TestARetirementDoesNotWaitForASettledPeer(t *testing.T) {
	port, bank := twoMembers(t)
	port.Expect("call port/echo bank/echo", 0, "executed")
	bank.Stop("bank.node0", "bank.gateway0", "bank.relay-0")
	file := filepath.Join(t.TempDir(), "settlement.json")
	port.Expect("admin peer suspend port bank", 0)
	port.Expect("admin settlement draft port bank "+file, 0)
	bank.Expect("admin settlement sign bank "+file+" --no-archive", 0)
	port.Expect("admin settlement apply port "+file, 0)
	port.Expect("member retire port", 0, "close the routes")
}

func TestDoctorNamesARetiredKeyThatItsNodeCannotDelete(t *testing.T) {
	port := soleMember(t, "--engine", "comet", "--validators", "1")
	elsewhere, l := colleague(port, "second", "admin"), port.Network().Ledger("port")
	retired := filepath.Join(port.Layout.SigningKeys(l, 0), validatorsOf(port, "port")+".key")
	// The node has read the key. Not even root can unlink a directory that holds something.
	port.Must(errors.Join(os.Remove(retired), os.MkdirAll(filepath.Join(retired, "kept"), 0o700)))
	elsewhere.Expect("admin rotate port --validators "+port.OK("member", "key", "port.node0"), 0)
	elsewhere.Eventually("doctor", "retired key: port.node0", filepath.Base(retired))
	port.Must(os.RemoveAll(retired))
	elsewhere.Eventually("doctor", "Found 0 problems")
}

func TestNoSettlementIsSignedWhileANodeRunsWhereOnlyTheSurvivorKnows(t *testing.T) {
	port, bank := twoMembers(t)
	safe, address := colleague(port, "second", "admin"), spareAddress(port)
	shareRecordKey(port, safe)
	port.Expect("admin node move port port.node0 "+address, 0)
	port.Stop("port.node0")
	port.Start("port.node0")
	waitUntil(bank, "bank has the record", func() bool {
		return directory.Latest(t.Context(), safe.Network()).Ledger("port").Nodes[0].Address == address
	})
	file := filepath.Join(t.TempDir(), "settlement.json")
	bank.Expect("admin peer suspend bank port", 0)
	bank.Expect("admin settlement draft bank port "+file, 0)
	sign := "admin settlement sign port " + file + " --no-archive"
	safe.Expect(sign, 1, "still runs on port.node0")
	port.Stop("port.node0")
	safe.Expect(sign, 0)
	bank.Stop("bank.node0")
	safe.Expect(sign, 1, "--without bank")
	safe.Expect(sign+" --without bank", 0)
}
