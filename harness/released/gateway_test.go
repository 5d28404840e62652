package released_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// The release's gateway serves under rules 5, beside calls that have their tokens' names, and doctor names it.
func nameItsGateway(t *testing.T, released string) {
	t.Parallel()
	o := testnet.New(t)
	old := &testnet.Operator{TB: t, Layout: o.Layout, Binary: released}
	old.OK(append([]string{"init", "--relays", "1", "--gateways", "2"}, testnet.Quick...)...)
	o.Start("port.node0", "port.gateway0", "customs.node0", "customs.gateway0", "customs.gateway1", "relay-0")
	o.Eventually("admin upgrade port", "upgrade")
	o.Eventually("admin show port", "in force rules 5")
	o.Expect("call port/echo customs/echo --key named", 0, "executed")
	o.Expect("trace named", 0, "token app")

	o.Start("port.gateway1")
	(&upgrading{Operator: o, ctx: t.Context()}).restart(old, crash, "port.gateway1")
	o.Eventually("doctor", "outdated gateway: port.gateway1", "`long`", "Found 1 problem")
	o.Stop("port.gateway0")
	old.Eventually("calls port/echo", `"named"`)
	path := filepath.Join(t.TempDir(), "proof.json")
	o.Must(os.WriteFile(path, []byte(old.OK("proof", "port/echo", "named")), 0o600))
	if shown := o.OK("verify", path) + old.OK("verify", path); strings.Contains(shown, "parent") {
		t.Errorf("an app's call has a parent:\n%s", shown)
	}
}
