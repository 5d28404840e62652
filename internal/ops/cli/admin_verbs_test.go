package cli_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// colleague gives a person a key for port, in a directory of their own with no process.
func colleague(port *testnet.Operator, name, role string) *testnet.Operator {
	port.Helper()
	return colleagueAt(port, "port", name, role)
}

func colleagueAt(first *testnet.Operator, ledger, name, role string) *testnet.Operator {
	first.Helper()
	o := testnet.New(first.TB)
	o.Must(os.WriteFile(o.Layout.File, []byte(readFile(first, first.Layout.File)), 0o600))
	key, err := identity.CreateKey(o.Layout.AdminKey(ledger))
	o.Must(err)
	first.Expect(fmt.Sprintf("admin key add %s %s %s --role %s", ledger, name, key, role), 0)
	return o
}

func shareRecordKey(port, with *testnet.Operator) {
	key := readFile(port, port.Layout.RecordKey("port"))
	port.Must(identity.WriteSecret(with.Layout.RecordKey("port"), []byte(key)))
}

// requireApprover has port's changes need two admins, and returns the second.
func requireApprover(port *testnet.Operator) *testnet.Operator {
	port.Helper()
	return requireApproverAt(port, "port")
}

func requireApproverAt(first *testnet.Operator, ledger string) *testnet.Operator {
	first.Helper()
	approver := colleagueAt(first, ledger, "approver", "admin")
	colleagueAt(first, ledger, "spare", "admin")
	first.Expect("admin key require "+ledger+" 2", 0)
	return approver
}

// approval is the command with which a colleague signs a change of their ledger.
func approval(colleague *testnet.Operator, number string) string {
	return fmt.Sprintf("admin approve %s %s", admin.Held(colleague.Network(), colleague.Layout)[0].Name, number)
}

var (
	awaited = regexp.MustCompile(`^Waiting for .ferry admin approve \S+ (\d+)`)
	// An approval makes its change, unless that is the draft of a record, which its proposer has yet to sign.
	changeMade    = regexp.MustCompile(`\smade\s`)
	draftApproved = regexp.MustCompile(`is approved, and takes effect`)
	// recordVerb matches the verbs whose last change is to port's own record.
	recordVerb = regexp.MustCompile(`^(admin (node|gateway|relay \w+ port\.)|member (endorse|publish))`)
)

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
	return seeThroughSaying(o, approver, line, func(int) *regexp.Regexp { return changeMade })
}

// seeThroughSaying is told what each approval must say. They count from zero.
func seeThroughSaying(o, approver *testnet.Operator, line string, want func(int) *regexp.Regexp) (approvals int) {
	o.Helper()
	for number := propose(o, line); number != ""; number = propose(o, line) {
		if again := propose(o, line); again != number || approvals == 3 {
			o.Fatalf("ferry %s: after %d approvals it proposes %s, and then %q", line, approvals, number, again)
		}
		said := approver.OK(strings.Fields(approval(approver, number))...)
		if !want(approvals).MatchString(said) {
			o.Fatalf("ferry %s: its approval does not match %s:\n%s", line, want(approvals), said)
		}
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

func commonVerbs(port, bank *testnet.Operator) []verb {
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
		{"member endorse port bank", 1, ""},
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

// A stage is a running ledger, on which a second admin runs verbs from a directory of their own.
type stage struct {
	*testnet.Operator
	// approver is nil if one admin is enough.
	approver *testnet.Operator
	rules    uint32
	approves bool
}

// open follows the set-up of a ledger by its first admin.
func (s *stage) open(first *testnet.Operator, ledger string) {
	s.Operator = colleagueAt(first, ledger, "second", "admin")
	if netfile.Has(first.Layout.RecordKey(ledger)) {
		shareRecordKey(first, s.Operator)
	}
	if s.approves {
		s.approver = requireApproverAt(first, ledger)
	}
}

// approvalOf returns what the approval of one of a verb's changes says. Only rules 6 have drafts.
func (s *stage) approvalOf(v verb, change int) *regexp.Regexp {
	setsRecord := strings.HasPrefix(v.line, "member retire") || change == v.changes-1 && recordVerb.MatchString(v.line)
	if s.rules >= 6 && setsRecord {
		return draftApproved
	}
	return changeMade
}

// play runs each verb to its end, and again.
func (s *stage) play(verbs ...verb) {
	s.Helper()
	for _, v := range verbs {
		if s.approver == nil {
			s.Expect(v.line, 0, "final at height")
			s.Expect(v.line, 0)
			continue
		}
		stale, file := "", readFile(s.Operator, s.Layout.File)
		if v.rival != "" {
			stale = propose(s.Operator, v.rival)
		}
		if propose(s.Operator, v.line); readFile(s.Operator, s.Layout.File) != file {
			s.Errorf("ferry %s changed the network file before any approval", v.line)
		}
		want := func(change int) *regexp.Regexp { return s.approvalOf(v, change) }
		if got := seeThroughSaying(s.Operator, s.approver, v.line, want); got != v.changes {
			s.Errorf("ferry %s took %d approvals, want %d", v.line, got, v.changes)
		}
		if v.rival != "" {
			s.approver.Expect(approval(s.approver, stale), 1,
				map[uint32]string{5: "was signed before change", 6: "is lapsed"}[s.rules])
		}
	}
}

// found starts the ledgers port and customs under the stage's rules. The flags go to `init`.
func (s *stage) found(t *testing.T, flags ...string) *testnet.Operator {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK(slices.Concat([]string{"init", "--relays", "1"}, testnet.Quick, flags)...)
	network := o.Network()
	for i := range network.Ledgers {
		network.Ledgers[i].Rules = s.rules
	}
	o.Must(network.Write(o.Layout.File))
	o.Start()
	return o
}

// foundAlone starts port as a CometBFT ledger with a record.
func (s *stage) foundAlone(t *testing.T, flags ...string) *testnet.Operator {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	file := initMember(o, "port", append(flags, "--engine", "comet", "--relays", "0")...)
	part, err := netfile.Load(file)
	o.Must(err)
	part.Ledgers[0].Rules = s.rules
	o.Must(part.Write(file))
	o.OK("member", "assemble", file)
	o.Start()
	awaitNodes(o)
	return o
}

var scenes = map[string]func(*testing.T, *stage){
	"common": func(t *testing.T, s *stage) {
		port, bank := membersUnder(t, s.rules)
		s.open(port, "port")
		s.Must(os.Symlink(port.Layout.ValidatorKeys("port"), s.Layout.ValidatorKeys("port")))
		s.play(commonVerbs(port, bank)...)
	},
	"nodes": func(t *testing.T, s *stage) {
		port := s.foundAlone(t)
		s.open(port, "port")
		add := func(node, key string) string {
			return fmt.Sprintf("admin node add port %s %s --consensus %s --key %s", node, spareAddress(port),
				spareAddress(port), key)
		}
		var made struct{ Key string }
		port.Decode(port.OK("member", "key", "port.node4", "--node", "--json"), &made)
		replacement := add("port.node4", made.Key)
		s.play(
			verb{"admin pace port --block-ms 90 --at 9999999", 1, "admin pace port --block-ms 80"},
			verb{"admin pace port --cancel", 1, "admin pace port --block-ms 70 --at 9999998"},
			verb{"admin pace port --block-steps 30000", 1, ""},
			verb{add("port.node5", anyKey()), 1, add("port.node5", anyKey())},
			verb{"admin node move port port.node5 " + spareAddress(port), 1, "admin node remove port port.node5"},
			verb{"admin node remove port port.node5", 1, ""},
			verb{replacement, 1, ""})
		port.Eventually("admin show port", "port.node4")
		port.Start("port.node4")
		s.play(verb{replacement + " --replace port.node3", 2, ""})
	},
	"newcomers": func(t *testing.T, s *stage) {
		port, bank := membersUnder(t, s.rules)
		s.open(port, "port")
		customs, approve := joined(t, "customs", rollOf(port))
		customs.Start()
		s.play(verb{approve, 2, ""})
		rekeyed := approveIn(bank.OK("member", "publish", "bank", "--new-key")) + " --replace-key"
		s.play(verb{rekeyed, 1, "member drop bank"})
	},
	"peers": func(t *testing.T, s *stage) {
		port := s.found(t)
		port.Expect("call port/echo customs/echo", 0, "executed")
		port.Stop("relay-0") // The rotation's segment then waits, to be resealed.
		port.Expect("admin rotate port", 0)
		port.Expect("member add "+initMember(testnet.New(t), "mint", "--relays", "0")+" --ledger customs", 0)
		s.open(port, "port")
		s.play(verb{"admin peer reseal port customs", 1, ""})
		s.play(verb{"admin peer add mint --ledger port", 1, ""})
	},
	"waivers": func(t *testing.T, s *stage) {
		port := s.found(t, "--ledgers", "port,customs,bank", "--service", "port/books=broken")
		s.open(port, "port")
		port.Expect("call port/books customs/echo --key back --detach", 0)
		port.Eventually("trace back --from port", "the books are closed")
		s.play(verb{"admin waive port/books customs/echo 1", 1, ""})
		port.Eventually("trace back --from port", "handler waived")
	},
	"thaw": func(t *testing.T, s *stage) {
		o := s.found(t)
		s.open(o, "customs")
		o.Freeze("k")
		o.Stop("relay-0")
		s.play(verb{"admin thaw customs port", 1, ""})
	},
	"settlement": func(t *testing.T, s *stage) {
		port, bank := membersUnder(t, s.rules)
		s.open(port, "port")
		port.Expect("call port/echo bank/echo", 0, "executed")
		bank.Stop("bank.node0", "bank.gateway0", "bank.relay-0")
		port.Expect("call port/echo bank/echo --key open --detach --timeout 1s", 0)
		s.play(verb{"admin peer suspend port bank", 1, ""})
		file := filepath.Join(t.TempDir(), "settlement.json")
		s.Expect("admin settlement draft port bank "+file, 0, "1 open call")
		bank.Succeeds("admin settlement sign bank " + file + " --no-archive --roll-back-rest")
		s.play(verb{"admin settlement apply port " + file, 1, ""})
		port.Eventually("trace open --from port", "done settled")
		port.Eventually("proof port/echo open --out "+file+".proof", "verify")
		port.Expect("verify "+file+".proof --json --trust-survivor", 0, "proves neither")
	},
	"upgrade": func(t *testing.T, s *stage) {
		s.rules = broker.OldestRules
		s.open(s.found(t), "port")
		s.play(
			verb{"admin upgrade port --at 9999999", 1, "admin upgrade port --at 9999998"},
			verb{"admin upgrade port --cancel", 1, ""},
			verb{"admin upgrade port", 1, ""})
		s.Eventually("admin show port", fmt.Sprint("in force rules ", broker.NewestRules))
	},
}

// G1, O5. A stuck ledger collects no approvals, so `skip` and `reseat` have tests of their own.
func TestEveryVerbFinishesOnceAndOutdatesItsRival(t *testing.T) {
	t.Parallel()
	for name, scene := range scenes {
		for _, s := range []stage{
			{rules: broker.OldestRules, approves: true}, {rules: broker.NewestRules, approves: true},
			{rules: broker.NewestRules},
		} {
			t.Run(fmt.Sprint(name, " ", s.rules, " ", s.approves), func(t *testing.T) { scene(t, &s) })
		}
	}
}
