package sites_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/engine/hindsight"
)

// loseCalls destroys port after two calls that only its gateway has seen, and returns that gateway's file.
func loseCalls(t *testing.T) (w *world, seen []byte) {
	t.Parallel()
	w, archive := inDirectory(t, false)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Eventually("calls port/echo --from archive", "first", "executed")
	w.Stop("bank.node0")
	w.Must(os.Rename(archive, archive+".away"))
	for _, key := range []string{"lost", "lost-too"} {
		w.OK("call", "port/echo", "bank/echo", "--detach", "--key", key)
	}
	w.destroy(false)
	w.Must(os.Rename(archive+".away", archive))
	seen, err := os.ReadFile(w.Layout.SeenFile("port.gateway0"))
	w.Must(err)
	return w, seen
}

// bringBack has another gateway return once the ledger has other blocks of the heights that it has seen.
func (w *world) bringBack(seen []byte) {
	w.Stop("port.gateway0")
	w.Must(os.WriteFile(w.Layout.SeenFile("port.gateway0"), seen, 0o600))
	w.Start()
	w.Eventually("call port/echo bank/echo --key lost --wait 5s", "executed", "index 3")
}

func (w *world) acceptLoss() {
	w.Expect("restore port --old-validators-gone --accept-loss", 0, "-lossy")
	w.Start()
	w.Eventually("call port/echo bank/echo --key lost-too --wait 5s", "executed", "index 2")
}

func TestAGatewayDoesNotUndoALossThatWasAccepted(t *testing.T) {
	w, seen := loseCalls(t)
	w.acceptLoss()
	w.bringBack(seen)
}

func TestALossStaysAcceptedAfterAnotherRestore(t *testing.T) {
	w, seen := loseCalls(t)
	w.acceptLoss()
	w.Stop(portNodes...)
	// A node that has stopped a block short is refused.
	if !slices.ContainsFunc(portNodes, func(node string) bool {
		_, _, code := w.Try("restore", "port", "--old-validators-gone", w.Layout.NodeData(node))
		return code == 0
	}) {
		t.Fatal("no node's data restores")
	}
	w.bringBack(seen)
}

func TestALossStaysAcceptedThroughAReseat(t *testing.T) {
	w, seen := loseCalls(t)
	w.Expect("restore port --old-validators-gone --accept-loss", 0, "-lossy")
	w.Must(os.Remove(w.Layout.SeenFile("port.gateway0")))
	order, keys := filepath.Join(t.TempDir(), "order.json"), w.validatorKey(0)+","+w.validatorKey(1)
	w.OK("admin", "reseat", "port", order, "--validators", keys)
	w.OK("restore", "port", "--old-validators-gone", w.Layout.NodeData("port.node0"), "--order", order,
		"--without", "bank")
	w.Start()
	w.Succeeds("admin peer trust bank port --validators " + keys)
	w.Succeeds("admin peer reseal port bank")
	w.Eventually("call port/echo bank/echo --key lost-too --wait 5s", "executed", "index 2")
	w.bringBack(seen)
}

func TestEmptyNodesThatAGatewayHasReachedDoNotUndoALoss(t *testing.T) {
	w, _ := loseCalls(t)
	w.Start(append(slices.Clone(portNodes), "port.gateway0")...)
	for _, node := range portNodes {
		w.Until(node+" keeps the gateway's proof", func() bool {
			kept, _ := os.ReadFile(filepath.Join(w.Layout.NodeState(node), hindsight.File))
			return strings.Contains(string(kept), `"attestation"`)
		})
	}
	w.Stop(portNodes...)
	w.acceptLoss()
}

var portNodes = []string{"port.node0", "port.node1", "port.node2", "port.node3"}
