package gateway_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func wantEnded(n *testnet.Net, t *testing.T, name, words string) {
	t.Helper()
	select {
	case <-n.Process(name).Done():
	case <-n.Ctx.Done():
	}
	if log, _ := os.ReadFile(n.Process(name).Log); !strings.Contains(string(log), words) {
		t.Fatalf("%s has not ended with %q", name, words)
	}
}

// Promise 1: the gateway may be the only witness of what it confirms.
func TestAGatewayThatCannotNoteABlockConfirmsNothingInIt(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	dir := filepath.Dir(n.Layout.SeenFile("port.gateway0"))
	n.Process("bank.gateway0").Kill() // It shares the folder, and would end too once the call has reached bank.
	n.Must(os.MkdirAll(dir, 0o700))
	n.Until("the folder is a file", func() bool {
		return os.RemoveAll(dir) == nil && os.WriteFile(dir, nil, 0o600) == nil
	})
	if saved, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("k")}); err == nil {
		t.Fatalf("it has confirmed %v", saved)
	}
	wantEnded(n, t, "port.gateway0", "cannot record the blocks")
}

// Promise 1: the gateway was down when the call was saved.
func TestAGatewayNotesTheBlockThatItStartsFrom(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	n.Process("port.gateway0").Kill()
	n.OK("admin", "service", "add", "port/desk", "echo")
	n.Must(os.RemoveAll(n.Layout.SeenFile("port.gateway0")))
	n.Revive("port.gateway0")
	n.Succeeds("calls port/desk")
	if sighting.Seen(n.Layout.SeenFile("port.gateway0")).Attestations() == nil {
		t.Error("it has noted no block")
	}
}
