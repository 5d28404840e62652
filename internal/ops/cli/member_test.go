package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func initMember(o *testnet.Operator, name string, flags ...string) (file string) {
	o.Helper()
	o.OK(append(append([]string{"member", "init", name}, testnet.Quick...), flags...)...)
	return filepath.Join(o.Layout.Dir, name+".member.toml")
}

func readFile(o *testnet.Operator, path string) string {
	o.Helper()
	text, err := os.ReadFile(path)
	o.Must(err)
	return string(text)
}

// R16: a member with no ledger carries the others' routes, and can read nothing else of theirs.
func TestRelaysOnlyMember(t *testing.T) {
	t.Parallel()
	ledgers, fleet := testnet.New(t), testnet.New(t)
	assemble := []string{
		"member", "assemble", initMember(ledgers, "port", "--relays", "0"),
		initMember(ledgers, "bank", "--relays", "0"),
		initMember(fleet, "fleet", "--relays-only", "--relays", "1"),
	}
	ledgers.OK(assemble...)
	fleet.OK(assemble...)
	ledgers.Start()
	processes, interrupt := up(fleet)
	defer interrupt()
	if len(processes) != 1 || processes[0].Name != "fleet.relay-0" {
		t.Errorf("the member runs %v", processes)
	}
	ledgers.Expect("call port/echo bank/echo", 0, "executed")
	ledgers.Expect("status port bank", 0, "fleet.relay-0")
	fleet.Expect("status", 1, "no admin key")
}

// R12: a route carries nothing until its destination has the source as a peer, under the right trust root.
func TestPeerAddAndTrust(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("member add "+initMember(o, "bank", "--relays", "0")+" --ledger customs", 0, "customs add peer bank")
	o.Start()
	o.Expect("call port/echo bank/echo", 1, "bank is not a peer of port")
	o.Expect("call bank/echo port/echo --key first --detach", 0)
	o.Expect("doctor", 1, "unregistered peer: bank -> port", "`ferry admin peer add bank --ledger port`")
	o.Expect("admin peer add bank --ledger port", 0, "port add peer bank final at height")
	o.Expect("admin peer add bank", 0, "port add peer bank already so")
	o.Eventually("trace first", "verdict executed")

	trust := func(ledger string) string {
		var keys []string
		for _, key := range o.Network().Ledger(ledger).Validators {
			keys = append(keys, key.String())
		}
		return "admin peer trust port bank --validators " + strings.Join(keys, ",")
	}
	o.Expect("admin peer trust port bank", 2, "--validators")
	o.Expect(trust("customs"), 0, "final at height")
	o.Expect("call bank/echo port/echo --key second --detach", 0)
	diagnoses(o, "wrong trust root: bank -> port")
	o.Expect(trust("bank"), 0, "final at height")
	o.Eventually("trace second", "verdict executed")
}

func TestCommandsAtOnceLoseNothing(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("admin service add customs/desk echo", 0)
	// The file is the user's: it has comments, a mode of its own, and a link to it.
	target := filepath.Join(t.TempDir(), "harbour.toml")
	original := strings.ReplaceAll(readFile(o, o.Layout.File), "\n", " # noted\n")
	o.Must(os.WriteFile(target, []byte(original), 0o600))
	o.Must(os.Remove(o.Layout.File))
	o.Must(os.Symlink(target, o.Layout.File))

	const each = 4
	lines := []string{
		"admin rotate port", "admin relay remove relay-0",
		"member add " + initMember(testnet.New(t), "bank", "--relays", "0"),
	}
	for i := range each {
		lines = append(lines, fmt.Sprint("admin relay add extra-", i),
			fmt.Sprint("admin caller add customs/desk port/s", i))
	}
	var running sync.WaitGroup
	for _, line := range lines {
		running.Go(func() {
			if output, err := o.Command(t.Context(), strings.Fields(line)...).CombinedOutput(); err != nil {
				t.Errorf("ferry %s: %v\n%s", line, err, output)
			}
		})
	}
	running.Wait()

	o.Expect("admin show customs", 0, "port/s0", "port/s1", "port/s2", "port/s3")
	text := readFile(o, target)
	if n := o.Network(); len(n.Relays) != each || len(n.FormerRelays) != 1 || len(n.Ledgers) != 3 ||
		len(n.Ledgers[0].Rotations) != 1 {
		t.Errorf("a change is missing from:\n%s", text)
	}
	if info, err := os.Stat(target); err != nil || info.Mode().Perm() != 0o600 || text != readFile(o, o.Layout.File) {
		t.Errorf("the file lost its mode or its link: %v", err)
	}
	if strings.Count(text, "# noted") != strings.Count(original, "# noted") {
		t.Errorf("comments are missing from:\n%s", text)
	}
}
