package cli_test

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestUpLeavesARemovedGatewayStoppedUntilItIsAddedAgain(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
	cmd := o.Command(t.Context(), "up")
	output, err := cmd.StderrPipe()
	o.Must(err)
	o.Must(cmd.Start())
	defer func() {
		o.Must(cmd.Process.Signal(os.Interrupt))
		_ = cmd.Wait()
	}()
	events := bufio.NewScanner(output)
	expect := func(want string) {
		t.Helper()
		for events.Scan() && !strings.HasPrefix(events.Text(), "second started") &&
			!strings.HasPrefix(events.Text(), "second is") {
			t.Log(events.Text())
		}
		if !strings.HasPrefix(events.Text(), want) {
			t.Fatalf("up says %q, and not %q", events.Text(), want)
		}
	}
	o.Eventually("call port/echo customs/echo hello", "executed")
	address := spareAddress(o)
	o.OK("admin", "gateway", "add", "port", "second", address)
	expect("second started with")
	o.OK("admin", "gateway", "remove", "port", "second")
	expect("second is no longer this machine's to run")
	o.OK("admin", "gateway", "add", "port", "second", address)
	expect("second started again")
}
