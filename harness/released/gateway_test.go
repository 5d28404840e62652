package released_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// The release's admin program raises the rules, and its gateway is never restarted. Neither gives a wrong result.
func overlookItsGateway(t *testing.T, released string) {
	t.Parallel()
	o := testnet.New(t)
	old := &testnet.Operator{TB: t, Layout: o.Layout, Binary: released}
	old.OK(append([]string{"init", "--relays", "1", "--ledgers", "port,customs,bank"}, testnet.Quick...)...)
	n := &upgrading{Operator: o, old: old, ctx: t.Context()}
	n.startAllOn(old)
	n.restart(o, shutDown, "port.node0")
	old.Eventually("admin upgrade port", "final at height")
	o.Eventually("admin show port", fmt.Sprint("in force rules ", broker.NewestRules))
	o.Eventually("doctor", "outdated gateway: port.gateway0")
	o.Expect("call port/echo customs/echo --key named --long", 0, "executed")
	o.Expect("deal port/echo customs/echo a bank/echo b", 0, "executed")
	o.Expect("trace named", 0, "token app")

	old.Expect("calls port/echo", 0, `"named"`)
	path := filepath.Join(t.TempDir(), "proof.json")
	o.Must(os.WriteFile(path, []byte(old.OK("proof", "port/echo", "named")), 0o600))
	if shown := o.OK("verify", path) + old.OK("verify", path); strings.Contains(shown, "parent") {
		t.Errorf("an app's call has a parent:\n%s", shown)
	}
}
