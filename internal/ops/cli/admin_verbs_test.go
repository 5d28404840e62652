package cli_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// colleague gives a person a key for port, in a directory of their own with no process.
func colleague(port *testnet.Operator, name, role string) *testnet.Operator {
	port.Helper()
	o := testnet.New(port.TB)
	o.Must(os.WriteFile(o.Layout.File, []byte(readFile(port, port.Layout.File)), 0o600))
	key, err := identity.CreateKey(o.Layout.AdminKey("port"))
	o.Must(err)
	port.Expect(fmt.Sprintf("admin key add port %s %s --role %s", name, key, role), 0)
	return o
}

func shareRecordKey(port, with *testnet.Operator) {
	key := readFile(port, port.Layout.RecordKey("port"))
	port.Must(identity.WriteSecret(with.Layout.RecordKey("port"), []byte(key)))
}

// requireApprover has port's changes need two admins, and returns the second.
func requireApprover(port *testnet.Operator) *testnet.Operator {
	port.Helper()
	approver := colleague(port, "approver", "admin")
	colleague(port, "spare", "admin")
	port.Expect("admin key require port 2", 0)
	return approver
}

var awaited = regexp.MustCompile(`^Waiting for .ferry admin approve port (\d+)`)

// propose kills a command once it waits for an approval, and returns the change's number. That is "" if the command
// succeeds without one.
func propose(o *testnet.Operator, line string) (number string) {
	o.Helper()
	ctx, kill := context.WithCancel(o.Context())
	defer kill()
	cmd := o.Command(ctx, strings.Fields(line)...)
	stderr, err := cmd.StderrPipe()
	o.Must(errors.Join(err, cmd.Start()))
	var said []string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if said = append(said, lines.Text()); awaited.MatchString(lines.Text()) {
			number = awaited.FindStringSubmatch(lines.Text())[1]
			kill()
		}
	}
	if err := cmd.Wait(); number == "" && err != nil {
		o.Fatalf("ferry %s: %v\n%s", line, err, strings.Join(said, "\n"))
	}
	return number
}

// seeThrough runs a command until it succeeds, and counts its approvals. Each run that waits is killed, and repeated.
func seeThrough(o, approver *testnet.Operator, line string) (approvals int) {
	o.Helper()
	for number := propose(o, line); number != ""; number = propose(o, line) {
		if again := propose(o, line); again != number || approvals == 3 {
			o.Fatalf("ferry %s: after %d approvals it proposes %s, and then %q", line, approvals, number, again)
		}
		approver.Expect("admin approve port "+number, 0, "made")
		approvals++
	}
	return approvals
}

func membersUnder(t *testing.T, rules uint32) (port, bank *testnet.Operator) {
	port, bank = founded(t, func(part *netfile.Network) { part.Ledgers[0].Rules = rules })
	port.Start()
	bank.Start()
	return port, bank
}

func anyKey() string { return identity.Public(identity.NewKey()).String() }

// A verb is a command, and how many changes it makes. Its rival is one that it makes stale.
type verb struct {
	line    string
	changes int
	rival   string
}

func verbs(port, bank *testnet.Operator) []verb {
	trust, door := "admin peer trust port bank --validators ", spareAddress(port)
	return []verb{
		{"admin service add port/desk echo", 1, "admin service add port/desk echo --callers *"},
		{"admin service set port/desk --stall-limit 9s", 1, "admin caller add port/desk *"},
		{"admin caller add port/desk bank/*", 1, ""},
		{"admin caller remove port/desk bank/*", 1, ""},
		{"admin token create port pay --services desk --expires 24h", 1,
			"admin token create port pay --services desk --expires 2400h"},
		{"admin token create port pay --services desk --expires 48h", 1, "admin token remove port pay"},
		{"admin token remove port pay", 1, ""},
		{"admin key add port oncall " + anyKey(), 1, ""},
		{"admin key remove port oncall", 1, "admin key add port oncall " + anyKey()},
		{"admin key-window port 3h", 1, "admin key-window port 2h"},
		{"admin peer raise port bank --accept route_calls=9000000", 1, ""},
		{"admin peer suspend port bank", 1, ""},
		{"admin peer resume port bank", 1, ""},
		{trust + validatorsOf(bank, "bank"), 1, trust + anyKey()},
		{"member accept port --endorsers bank --need 1", 1, ""},
		{"member endorse port bank --withdraw", 1, ""},
		{"admin relay add loose", 1, "admin relay add loose --key " + anyKey()},
		{"admin relay remove loose", 1, ""},
		{"admin relay add port.far", 1, "member retire port"},
		{"admin relay remove port.far", 1, ""},
		{"admin gateway add port port.door " + door, 2,
			"admin gateway add port port.door " + door + " --key " + anyKey()},
		{"admin gateway remove port port.door", 2, ""},
		{"admin rotate port", 1, "admin relay add port.late"},
		{"admin reencrypt port", 1, ""},
		{"admin rekey port", 1, ""},
		{"member retire port", 2, ""},
		{"member retire port --undo", 1, ""},
		{"member add " + initMember(testnet.New(port.TB), "mint", "--relays", "0"), 2, ""},
		{"member drop mint", 1, ""},
		{"member publish port --new-key", 1, "admin relay add port.late"},
		{"admin relay add port.last", 1, ""},
	}
}

// G1, O5: a second admin runs each verb from a directory of their own.
func TestEveryVerbFinishesOnceAndOutdatesItsRival(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rules     uint32
		approvals bool
	}{{5, true}, {6, true}, {6, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			port, bank := membersUnder(t, c.rules)
			o := colleague(port, "second", "admin")
			shareRecordKey(port, o)
			o.Must(os.Symlink(port.Layout.ValidatorKeys("port"), o.Layout.ValidatorKeys("port")))
			if !c.approvals {
				for _, v := range verbs(port, bank) {
					o.Expect(v.line, 0, "final at height")
					o.Expect(v.line, 0)
				}
				return
			}
			approver := requireApprover(port)
			for _, v := range verbs(port, bank) {
				stale, file := "", readFile(o, o.Layout.File)
				if v.rival != "" {
					stale = propose(o, v.rival)
				}
				if propose(o, v.line); readFile(o, o.Layout.File) != file {
					t.Errorf("ferry %s changed the network file before any approval", v.line)
				}
				if got := seeThrough(o, approver, v.line); got != v.changes {
					t.Errorf("ferry %s took %d approvals, want %d", v.line, got, v.changes)
				}
				if v.rival != "" {
					approver.Expect("admin approve port "+stale, 1,
						map[uint32]string{5: "was signed before change", 6: "is lapsed"}[c.rules])
				}
			}
		})
	}
}
