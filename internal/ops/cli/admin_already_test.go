package cli_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

// emptyModule writes one that differs with its number, and returns its file and hash.
func emptyModule(t *testing.T, number int) (path, hash string) {
	code := moduletest.Text(t, fmt.Sprintf(`(module (memory 1) (data (i32.const 0) "%d")
		(func (export "ferry_start") (result i32) (i32.const 0))
		(func (export "ferry_run") (param i32 i32) (result i32) (i32.const 0)))`, number))
	return moduletest.File(t, code), fmt.Sprintf("%x", sha256.Sum256(code))
}

func TestG1NothingIsAlreadySoWhileAContraryChangeWaits(t *testing.T) {
	port := testnet.Running(t)
	first, _ := emptyModule(t, 1)
	second, _ := emptyModule(t, 2)
	pairs := [][2]string{
		{"admin token remove port guest", "admin token create port guest --services echo"},
		{"admin peer suspend port customs", "admin peer resume port customs"},
		{"admin key-window port 2h", "admin key-window port 3h"},
		{"admin contract upload port desk " + first, "admin contract upload port desk " + second},
		{"admin contract limit port desk --fuel 200000", "admin contract limit port desk --fuel 300000"},
	}
	port.Expect(pairs[0][1], 0)
	for _, pair := range pairs {
		port.Expect(pair[0], 0)
	}
	requireApprover(port)
	for _, pair := range pairs {
		number := propose(port, pair[1])
		port.Expect(pair[0], 1, "change "+number+" waits", "--withdraw")
		port.Expect("admin approve port "+number+" --withdraw", 0)
		port.Expect(pair[0], 0, "already so")
	}
	propose(port, "admin contract limit port desk --memory-mib 32")
	propose(port, "admin peer raise port customs --accept route_calls=2000000")
	port.Expect(pairs[4][0], 0, "already so")
	port.Expect(pairs[1][0], 0, "already so")
}

func TestG1NoRecordIsAlreadySoWhileAnotherAdminsDraftWaits(t *testing.T) {
	port := soleMember(t)
	approver := requireApprover(port)
	key := approver.Layout.RecordKey("port")
	port.Must(os.MkdirAll(filepath.Dir(key), 0o700))
	port.Must(os.WriteFile(key, []byte(readFile(port, port.Layout.RecordKey("port"))), 0o600))
	number := propose(port, "member retire port")
	approver.Expect("member retire port --undo", 1, "change "+number+" waits")
	port.Expect("admin approve port "+number+" --withdraw", 0)
	approver.Expect("member retire port --undo", 0, "already so")
}

func TestM1UploadingTheActiveModuleTakesThePlaceOfTheNext(t *testing.T) {
	port := soleMember(t)
	old, hash := emptyModule(t, 1)
	next, _ := emptyModule(t, 2)
	for _, file := range []string{old, next} {
		port.Expect("admin contract upload port desk "+file, 0)
		port.Expect("admin contract upload port desk "+old, 0)
		port.Expect("admin contract activate port desk", 0, hash)
	}
	port.Expect("admin contract upload port desk "+next, 0)
	port.Expect("admin contract activate port desk --at 1000000", 0)
	port.Expect("admin contract upload port desk "+old, 1, "to be activated in block 1000000")
	port.Expect("admin contract activate port desk --sha256 "+hash, 1, "to be activated in block 1000000")
	port.Expect("admin contract drop port desk", 0, "final")
	port.Expect("admin contract drop port desk", 0, "already so")
	port.Expect("admin contract upload port desk "+next, 0)
	port.Expect("admin contract activate port desk", 0)
	port.Expect("admin contract drop port desk", 1, "too late")
}

func TestG1TheApproverOfAnActivationAsksTheNodesAgain(t *testing.T) {
	port := soleMember(t, "--engine", "comet")
	file, _ := emptyModule(t, 1)
	port.Expect("admin contract upload port desk "+file, 0)
	approver := requireApprover(port)
	activation := propose(port, "admin contract activate port desk --at 1000000")
	port.Stop("port.node3")
	approver.Expect("admin approve port "+activation, 1, "port.node3 does not answer")
	approver.Expect("admin approve port "+activation+" --without port.node3", 0, "made")
}

func lastEntry(o *testnet.Operator) registry.LogEntry {
	var log struct{ Entries []registry.LogEntry }
	o.Decode(o.OK("admin", "log", "port", "--json"), &log)
	return log.Entries[len(log.Entries)-1]
}

func TestG1ADropCannotBeApprovedOnceItsModuleIsActive(t *testing.T) {
	port := soleMember(t, "--block-ms", "50", "--finality-ms", "0")
	file, _ := emptyModule(t, 1)
	port.Expect("admin contract upload port desk "+file, 0)
	approver := requireApprover(port)
	due := lastEntry(port).Height + 400
	approver.Expect("admin approve port "+propose(port, fmt.Sprint("admin contract activate port desk --at ", due)), 0)
	drop := propose(port, "admin contract drop port desk")
	for strings.Contains(port.OK("admin", "show", "port"), "active from") {
		port.Expect("admin key require port 2", 0) // It makes a block.
	}
	approver.Expect("admin approve port "+drop, 1, "too late")
}

func TestG1ARekeyThatIsApprovedSaysWhenItWasMade(t *testing.T) {
	port := soleMember(t)
	approver := requireApprover(port)
	var said strings.Builder
	rekey := port.Command(port.Context(), "admin", "rekey", "port")
	rekey.Stdout = &said
	port.Must(rekey.Start())
	approver.Eventually("admin log port --waiting", "waiting")
	approver.Expect(fmt.Sprint("admin approve port ", lastEntry(approver).Number), 0, "made")
	if port.Must(rekey.Wait()); !strings.Contains(said.String(), "final at height") {
		t.Errorf("it says:\n%s", &said)
	}
}
