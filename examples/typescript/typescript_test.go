package typescript_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

func TestCallerAndWorker(t *testing.T) {
	_, missing := os.Stat("dist/worker.js")
	need.Tool(t, missing == nil, "build the example first: npm ci && npm run build")
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs", [2]string{"clearance", "worker"}))
	node := func(script, ledger string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(n.Ctx, "node", append([]string{
			script, n.Gateways(ledger)[0].Address, n.Layout.Certificate(ledger + ".gateway0"),
			n.Layout.Token(ledger, netfile.AppToken),
		}, args...)...)
		cmd.Stderr = os.Stderr
		return cmd
	}
	stateFile := filepath.Join(t.TempDir(), "cleared.json")
	startWorker := func() (kill func()) {
		worker := node("dist/worker.js", "customs", stateFile)
		n.Must(worker.Start())
		return func() { _, _ = worker.Process.Kill(), worker.Wait() }
	}
	declare := func(shipment, tonnes, index, verdict string) {
		t.Helper()
		output, err := node("dist/caller.js", "port", shipment, tonnes).Output()
		n.Must(err)
		var outcome struct {
			Index, Verdict string
			JSON           struct{ Cleared string }
		}
		n.Must(json.Unmarshal(output, &outcome))
		if outcome.Index != index || outcome.Verdict != verdict ||
			(outcome.JSON.Cleared == shipment) != (verdict == "VERDICT_EXECUTED") {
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

	// With a second copy at work, 40 lanes ask for 30 tonnes each. The quota has room for 32 of them.
	defer startWorker()()
	port := n.Client("port")
	var executed atomic.Int64
	var calling errgroup.Group
	for lane := range uint8(40) {
		calling.Go(func() error {
			status, err := port.Call(n.Ctx, client.Call{
				From: "echo", To: "customs/clearance", Lane: lane, Payload: []byte(`{"shipment": "s", "tonnes": 30}`),
			})
			if status.GetVerdict() == ferryv1.Verdict_VERDICT_EXECUTED {
				executed.Add(1)
			}
			return err
		})
	}
	if n.Must(calling.Wait()); executed.Load() != 32 {
		t.Errorf("%d shipments were cleared, want 32", executed.Load())
	}
}
