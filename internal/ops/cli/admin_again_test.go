package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// interrupt starts a command, and kills it soon after it has written a file that matches a pattern. With a ledger
// whose blocks are slow to become final, its change is then on its way.
func interrupt(o *testnet.Operator, line, pattern string) {
	o.Helper()
	cmd := o.Command(o.Context(), strings.Fields(line)...)
	o.Must(cmd.Start())
	ended := make(chan *os.ProcessState, 1)
	go func() {
		_ = cmd.Wait() // the state says how it ended
		ended <- cmd.ProcessState
	}()
	for written := []string(nil); len(written) == 0; written, _ = filepath.Glob(pattern) {
		select {
		case state := <-ended:
			o.Fatalf("ferry %s ended first: %v", line, state)
		case <-time.After(10 * time.Millisecond):
		}
	}
	time.Sleep(300 * time.Millisecond) // Whenever the kill comes, the test must hold.
	_ = cmd.Process.Kill()
	<-ended
}

// O5.
func TestATokenThatWasCutShortWorksOnceItIsCreatedAgain(t *testing.T) {
	o := testnet.Running(t, "--finality-ms", "1500")
	path, create := o.Layout.Token("port", "gate"), "admin token create port gate --services echo"
	interrupt(o, create, path+"*")
	o.Expect(create, 0, "token_file: ")
	o.Eventually("call port/echo customs/echo --detach --token-file "+path, "index 1")

	o.Must(os.WriteFile(path, []byte(identity.NewToken()), 0o600))
	o.Expect(create, 1, "does not hold the token that is registered")
}

// O5: the removal must not pass for done while the creation is on its way.
func TestATokenThatWasCutShortStaysRemoved(t *testing.T) {
	o := testnet.Running(t, "--finality-ms", "1500")
	interrupt(o, "admin token create port gate --services echo", o.Layout.Token("port", "gate")+"*")
	o.Expect("admin token remove port gate", 0)
	o.Expect("admin key-window port 2h", 0, "final at height")
	if shown := o.OK("admin", "show", "port"); strings.Contains(shown, "\ngate ") {
		t.Errorf("the token is registered:\n%s", shown)
	}
}

// O5: a full disk used to leave an empty file, and a key that has waited in its file may have leaked.
func TestRekeyNeverEndsOnAKeyThatItFound(t *testing.T) {
	o := testnet.Running(t)
	path := o.Layout.AdminKey("port")
	o.Must(os.WriteFile(path+".next", nil, 0o600))
	o.Expect("admin rekey port", 0, "final at height")
	found, err := identity.CreateKey(path + ".next")
	o.Must(err)
	o.Expect("admin rekey port", 0, "final at height")
	if shown := o.OK("admin", "show", "port"); strings.Contains(shown, found.String()) {
		t.Errorf("the admin has the key that was found:\n%s", shown)
	}
}

// O5.
func TestEveryRemovalCanBeRepeatedButNotMistyped(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	key := func() string { return " --key " + identity.Public(identity.NewKey()).String() }
	for _, c := range [][2]string{
		{"caller add port/echo bank/desk", "caller remove port/echo bank/desk"},
		{"token create port far --services echo --hash " + identity.HashToken("x").String(), "token remove port far"},
		{"relay add port.far" + key(), "relay remove port.far"},
		{"gateway add port port.door " + spareAddress(o) + key(), "gateway remove port port.door"},
		{
			fmt.Sprintf("node add port port.spare %s --consensus %s%s", spareAddress(o), spareAddress(o), key()),
			"node remove port port.spare",
		},
	} {
		o.Expect("admin "+c[0], 0)
		o.Expect("admin "+c[1]+"x", 1)
		o.Expect("admin "+c[1], 0, "final at height")
		o.Expect("admin "+c[1], 0, "already so")
	}
}

// O13: a gateway that waits starts as soon as its record is final.
func TestAGatewayIsRegisteredBeforeItIsPublished(t *testing.T) {
	o := soleMember(t)
	o.Expect("admin gateway add port port.door "+o.Network().Ledger("port").Nodes[0].Address, 1, "address")
	if shown := o.OK("admin", "show", "port"); strings.Contains(shown, "port.door") {
		t.Errorf("a gateway that was refused is registered:\n%s", shown)
	}
	var result struct {
		Changes []struct {
			Change string
			Height uint64
		}
	}
	o.Decode(o.OK("admin", "gateway", "add", "port", "port.door", spareAddress(o), "--json"), &result)
	heights := map[string]uint64{}
	for _, c := range result.Changes {
		heights[strings.Fields(c.Change)[0]] = c.Height
	}
	if heights["add"] == 0 || heights["add"] >= heights["publish"] {
		t.Errorf("the changes were final at %v", heights)
	}
}

// O16.
func TestASimulatedLedgerRotatesOnlyToKeysThatItHolds(t *testing.T) {
	o := testnet.Running(t)
	l := o.Network().Ledger("port")
	stray := identity.NewKey()
	rotate := fmt.Sprintf("admin rotate port --validators %s,%s,%s,%s", l.Validators[0], l.Validators[1],
		l.Validators[2], identity.Public(stray))
	o.Expect(rotate, 1, "holds the keys of 3 of the 4 validators")
	o.Must(identity.WriteKey(filepath.Join(o.Layout.ValidatorKeys("port"), "stray.key"), stray))
	o.Expect(rotate, 0, "final at height")
}
