package cli_test

import (
	"bufio"
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// enrol gives a person a key for port, and returns the flag that acts with it.
func enrol(o *testnet.Operator, name, role string) string {
	o.Helper()
	dir := o.TempDir()
	var made struct{ Key string }
	o.Decode(o.OK("admin", "key", "new", "port", "--keys", dir, "--json"), &made)
	o.Expect("admin key add port "+name+" "+made.Key+" --role "+role, 0, "final at height")
	return " --keys " + dir
}

// approved runs a command to its end, while another admin approves the entry that it makes.
func approved(o *testnet.Operator, line, number, approver string) {
	o.Helper()
	proposer := o.Command(o.Context(), strings.Fields(line)...)
	var said strings.Builder
	proposer.Stdout, proposer.Stderr = &said, &said
	o.Must(proposer.Start())
	o.Eventually("admin log port --waiting --from "+number+approver, "waiting")
	o.Expect("admin approve port "+number+approver, 0)
	if err := proposer.Wait(); err != nil || !strings.Contains(said.String(), "ferry admin approve port "+number) {
		o.Fatalf("%s: %v\n%s", line, err, &said)
	}
}

func TestG1AReaderLooksAndTwoAdminsChange(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--validators", "1")
	second, third, oncall := enrol(o, "second", "admin"), enrol(o, "third", "admin"), enrol(o, "oncall", "reader")
	o.Expect("admin key require port 3", 1, "so that a lost key can be replaced")
	o.Expect("admin key require port 2", 0, "final at height")

	o.Expect("call port/echo customs/echo --key one", 0, "executed")
	o.Expect("trace one"+oncall, 0, "settled", "token app")
	o.Expect("status"+oncall, 0, "port")
	o.Eventually("doctor"+oncall, "0 problems")
	o.Expect("admin show port"+oncall, 0, "oncall reader", "needs 2 of 3")
	o.Expect("admin service add port/desk echo"+oncall, 1, "that of a reader", "have an admin run it")

	approved(o, "admin token create port payroll --services echo", "5", second)
	o.Expect("call port/echo customs/echo --key two --token-file "+o.Layout.Token("port", "payroll"), 0, "executed")
	approved(o, "admin token remove port payroll"+third, "6", second)
	o.Expect("calls port/echo", 0, "token payroll")

	approved(o, "admin rekey port"+second, "7", third)
	approved(o, "admin rotate port", "8", second)
	o.Expect("admin approve port 8"+oncall, 0, "made")
	o.Expect("admin log port"+oncall, 0, `made admin set key {"name":"second"`, "made admin, second set token",
		`made third, second remove token "payroll"`, "made second, third set key")
	o.Expect("call port/echo customs/echo", 0, "executed")
}

func TestG1ACommandThatWasApprovedLateFinishesWhenItIsRunAgain(t *testing.T) {
	o := testnet.Running(t)
	second := enrol(o, "second", "admin")
	enrol(o, "third", "admin")
	o.Expect("admin key require port 2", 0, "final at height")
	lines := []string{"admin token create port payroll --services echo --expires 720h", "admin rekey port"}
	for i, line := range lines {
		number := strconv.Itoa(4 + i)
		ctx, interrupt := context.WithCancel(o.Context())
		proposer := o.Command(ctx, strings.Fields(line)...)
		o.Must(proposer.Start())
		o.Eventually("admin log port --waiting --from "+number+second, "waiting")
		interrupt()
		_ = proposer.Wait() // It was killed.
		o.Expect("admin approve port "+number+second, 0)
		o.Expect(line+" --wait 20s", 0)
	}
	o.Expect("call port/echo customs/echo --token-file "+o.Layout.Token("port", "payroll"), 0, "executed")
	o.Expect("admin show port", 0, "needs 2 of 3")
}

func TestATokenTracesItsOwnCallsUntilItExpires(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/clerk=worker", "--service", "port/other=echo")
	o.Expect("admin token create port brief --services echo --expires 2001-01-01", 2, "a time to come")
	o.Expect("admin token create port brief --services echo --expires 720h", 0, "token_file")
	asApp := " --keys " + filepath.Join(o.TempDir(), "none") + " --token-file " + o.Layout.Token("port", "brief")
	o.Expect("call port/echo customs/clerk --key open --detach"+asApp, 0)
	o.Expect("trace open --from port/echo"+asApp, 0, "token brief", "waits for: a receipt from customs")
	o.Expect("trace open --from port/other"+asApp, 1, "does not cover")
	o.Expect("trace never --from port/echo"+asApp, 1, "no call is saved")

	o.Expect("admin token create port brief --services echo --expires 2s", 0, "final at height")
	o.Eventually("trace open --from port/echo"+asApp, "the token has expired")
	o.Expect("admin token create port brief --services echo --expires never", 0, "final at height")
	o.Expect("call port/echo customs/echo"+asApp, 0, "executed")
}

func TestG1ARotationOrANewEncryptionKeyThatWasApprovedLateIsNotProposedAgain(t *testing.T) {
	o := testnet.Running(t)
	second := enrol(o, "second", "admin")
	enrol(o, "third", "admin")
	o.Expect("admin key require port 2", 0, "final at height")
	for i, line := range []string{"admin rotate port", "admin reencrypt port"} {
		number := strconv.Itoa(4 + 2*i)
		for range 2 {
			ctx, interrupt := context.WithCancel(o.Context())
			proposer := o.Command(ctx, strings.Fields(line)...)
			stderr, err := proposer.StderrPipe()
			o.Must(errors.Join(err, proposer.Start()))
			said, _ := bufio.NewReader(stderr).ReadString('\n')
			interrupt()
			if _ = proposer.Wait(); !strings.Contains(said, "approve port "+number) {
				t.Fatalf("%s said %q, and should wait for change %s", line, said, number)
			}
		}
		o.Expect("admin approve port "+number+second, 0)
		o.Expect(line, 0, "final at height", "an earlier run", "run it again")
		approved(o, line, strconv.Itoa(5+2*i), second)
	}
	if rotations := o.Network().Ledger("port").Rotations; len(rotations) != 2 {
		t.Errorf("the network file has the rotations %v", rotations)
	}
	o.Eventually("call customs/echo port/echo --key after", "executed")
}
