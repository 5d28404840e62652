package sites_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// unpack makes a machine that has nothing but a kit.
func unpack(t *testing.T, kit string) *testnet.Operator {
	m := testnet.New(t)
	m.OwnMemory = true
	t.Cleanup(m.LogOnFailure)
	m.Must(os.MkdirAll(m.Layout.Dir, 0o700))
	m.Must(exec.CommandContext(t.Context(), "tar", "-xf", kit, "-C", m.Layout.Dir).Run())
	return m
}

// ageAnchor stands for a kit that has lain in a safe for longer than the trusting period.
func ageAnchor(m *testnet.Operator) {
	var anchor map[string]any
	text, err := os.ReadFile(m.Layout.AnchorFile("port"))
	m.Must(err)
	m.Decode(string(text), &anchor)
	anchor["seen"] = time.Now().Add(-2 * light.TrustingPeriod)
	text, err = json.Marshal(anchor)
	m.Must(err)
	m.Must(os.WriteFile(m.Layout.AnchorFile("port"), text, 0o600))
}

// This follows docs/operate/deployment.md, and then docs/on-call/recovery.md.
func TestAMemberComesBackFromItsKitsAndItsBucket(t *testing.T) {
	t.Parallel()
	bucket, _ := startMinIO(t)
	founder, bank, safe := testnet.New(t), testnet.New(t), t.TempDir()
	t.Cleanup(bank.LogOnFailure)
	founder.OK("member", "init", "port", "--engine", "comet", "--archive", bucket, "--relays", "1")
	bank.OK(append([]string{"member", "init", "bank", "--relays", "0"}, testnet.Quick...)...)
	for _, o := range []*testnet.Operator{founder, bank} {
		o.OK("member", "assemble", filepath.Join(founder.Layout.Dir, "port.member.toml"),
			filepath.Join(bank.Layout.Dir, "bank.member.toml"))
	}
	hosts := [][]string{{"port.node0", "port.gateway0"}, {"port.node1", "port.relay-0"}, {"port.node2"}, {"port.node3"}}
	var machines []*testnet.Operator
	for i, processes := range hosts {
		kit := filepath.Join(t.TempDir(), "first.tar")
		founder.OK(append([]string{"kit", kit}, processes...)...)
		machines = append(machines, unpack(t, kit))
		machines[i].Must(os.Symlink(t.TempDir(), filepath.Join(machines[i].Layout.ProcessKeys(processes[0]), "state")))
	}
	founder.Must(os.RemoveAll(filepath.Dir(founder.Layout.ProcessKeys("port.node0"))))
	bank.Start()
	for _, m := range machines {
		m.Start()
	}
	founder.Eventually("call port/echo bank/echo --key before-the-kits", "executed", "index 1")
	machines = append(machines, founder)
	for i, m := range machines {
		m.OK("trust", "port") // A machine notes its anchor only some time after its start.
		m.OK("kit", filepath.Join(safe, fmt.Sprint(i)))
	}
	founder.Eventually("call port/echo bank/echo --key after-the-kits", "executed", "index 2")
	bank.Eventually("call bank/echo port/echo --key incoming", "executed", "index 1")
	bank.Stop("bank.node0")
	founder.Succeeds("call port/echo bank/echo --key open --detach", "saved")

	for _, m := range machines {
		for _, p := range m.Group.Processes() {
			p.Kill()
		}
	}
	for i, m := range machines {
		m.Must(os.RemoveAll(m.Layout.Dir))
		machines[i] = unpack(t, filepath.Join(safe, fmt.Sprint(i)))
	}
	bank.Start()
	machines, admin := machines[:len(hosts)], machines[len(hosts)]
	for _, m := range append(machines, admin) {
		ageAnchor(m)
		_, said, _ := m.Try("trust", "port")
		_, fingerprint, _ := strings.Cut(said, "If you know that they have not changed, that is ")
		m.OK("trust", "port", "--fingerprint", strings.TrimSpace(fingerprint))
	}
	var done struct{ Generation string }
	machines[0].Decode(machines[0].OK("restore", "port", "--json"), &done)
	machines[1].OK("restore", "port", "--generation", done.Generation)
	for _, m := range machines {
		m.Start()
	}
	admin.Eventually("call port/echo bank/echo --key open", "executed", "index 3")
	admin.Eventually("call port/echo bank/echo --key after-the-kits", "executed", "index 2")
	admin.Eventually("call port/echo bank/echo --key new", "executed", "index 4")
	bank.Eventually("call bank/echo port/echo --key incoming-again", "executed", "index 2")
	admin.Expect("admin token create port later --services echo", 0)
	admin.Eventually("doctor", "Found 0 problems")
}
