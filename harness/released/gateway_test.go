package released_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// The release's gateway holds up the upgrade. One that starts later serves, and doctor names it.
func nameItsGateway(t *testing.T, released string) {
	t.Parallel()
	o := testnet.New(t)
	old := &testnet.Operator{TB: t, Layout: o.Layout, Binary: released}
	old.OK(append([]string{"init", "--relays", "1", "--gateways", "2"}, testnet.Quick...)...)
	o.Start("port.node0", "port.gateway0", "customs.node0", "customs.gateway0", "customs.gateway1", "relay-0")
	o.Eventually("admin upgrade port", "port.gateway1 does not answer", "--without GATEWAY")
	o.Start("port.gateway1")
	n := &upgrading{Operator: o, ctx: t.Context()}
	n.restart(old, crash, "port.gateway1")
	const upgrade = "admin upgrade port --without port.gateway1"
	o.Expect(upgrade, 1, "port.gateway1 runs the fourth release")
	o.Stop("port.gateway1")
	o.Expect(upgrade, 0, "final at height")
	o.Eventually("admin show port", "in force rules 5")
	o.Expect("call port/echo customs/echo --key named", 0, "executed")
	o.Expect("trace named", 0, "token app")

	o.Start("port.gateway1")
	n.restart(old, crash, "port.gateway1")
	o.Eventually("doctor", "outdated gateway: port.gateway1", "`long`", "Found 1 problem")
	o.Stop("port.gateway0")
	old.Eventually("calls port/echo", `"named"`)
	path := filepath.Join(t.TempDir(), "proof.json")
	o.Must(os.WriteFile(path, []byte(old.OK("proof", "port/echo", "named")), 0o600))
	if shown := o.OK("verify", path) + old.OK("verify", path); strings.Contains(shown, "parent") {
		t.Errorf("an app's call has a parent:\n%s", shown)
	}
}
