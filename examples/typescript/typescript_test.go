package typescript_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

func TestCallerAndWorker(t *testing.T) {
	if _, err := os.Stat("dist/worker.js"); err != nil {
		t.Skip("build the example first: npm ci && npm run build")
	}
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs", [2]string{"clearance", "worker"}))
	node := func(script, ledger string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(n.Ctx, "node", append([]string{
			script, n.Gateways(ledger)[0].Address, n.Layout.Certificate(ledger + ".gateway0"), n.Layout.Token(ledger, netfile.AppToken),
		}, args...)...)
		cmd.Stderr = os.Stderr
		return cmd
	}
	stateFile := filepath.Join(t.TempDir(), "cleared.json")
	startWorker := func() (kill func()) {
		worker := node("dist/worker.js", "customs", stateFile)
		n.Check(worker.Start())
		return func() { _, _ = worker.Process.Kill(), worker.Wait() }
	}
	declare := func(shipment, tonnes, index, verdict string) {
		t.Helper()
		output, err := node("dist/caller.js", "port", shipment, tonnes).Output()
		n.Check(err)
		var outcome struct {
			Index, Verdict string
			JSON           struct{ Cleared string }
		}
		n.Check(json.Unmarshal(output, &outcome))
		if outcome.Index != index || outcome.Verdict != verdict || (outcome.JSON.Cleared == shipment) != (verdict == "VERDICT_EXECUTED") {
			t.Errorf("shipment %s: %s", shipment, output)
		}
	}

	kill := startWorker()
	declare("a", "12", "1", "VERDICT_EXECUTED")
	declare("b", "45", "2", "VERDICT_ROLLED_BACK")
	kill()
	defer startWorker()()
	declare("a", "12", "1", "VERDICT_EXECUTED")
	n.Revive("customs.gateway0")
	declare("c", "7.5", "3", "VERDICT_EXECUTED")

	var state struct{ Cleared []string }
	n.Until("the worker has stored the last shipment", func() bool {
		data, err := os.ReadFile(stateFile)
		return err == nil && json.Unmarshal(data, &state) == nil && slices.Contains(state.Cleared, "c")
	})
	if !slices.Equal(state.Cleared, []string{"a", "c"}) {
		t.Errorf("cleared %q", state.Cleared)
	}
}
