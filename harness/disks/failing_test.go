package disks_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// Each of these markers has a prefix. It makes the syncs of the files beside it whose names start so fail, or hang.
const (
	failMarker = "syncs-fail"
	hangMarker = "syncs-hang"
)

func obeyMarkers(op errorfs.Op) error {
	// The last signature is written at every vote, but synced only after round 0.
	signature := op.Kind == errorfs.OpFileWriteAt && filepath.Base(op.Path) == "last-signed"
	if op.Kind != errorfs.OpFileSyncData && !signature {
		return nil
	}
	marked := func(marker string) bool {
		prefix, err := os.ReadFile(filepath.Join(filepath.Dir(op.Path), marker))
		return err == nil && strings.HasPrefix(filepath.Base(op.Path), string(prefix))
	}
	for marked(hangMarker) {
		time.Sleep(10 * time.Millisecond)
	}
	if marked(failMarker) {
		return syscall.ENOSPC
	}
	return nil
}

func mustExecute(t *testing.T, n *testnet.Net, key string, index uint64) {
	t.Helper()
	status, err := n.Client("port").Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: key})
	if status.GetIndex() != index || status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
		t.Fatalf("call %d is %v: %v", index, status, err)
	}
}

func mustFail(t *testing.T, n *testnet.Net, name, reason string) {
	t.Helper()
	p := n.Process(name)
	select {
	case <-p.Done():
	case <-n.Ctx.Done():
		t.Fatalf("%s goes on", name)
	}
	if log, _ := os.ReadFile(p.Log); p.State().ExitCode() != 1 || !strings.Contains(string(log), reason) {
		t.Fatalf("%s ended with %v, and must say %q", name, p.State(), reason)
	}
}

func TestAValidatorExitsWhicheverWriteFails(t *testing.T) { atBothPaces(t, failEachWrite) }

func failEachWrite(t *testing.T, n *testnet.Net) {
	mustExecute(t, n, "first", 1)
	failing := []string{"port.node0", "port.node1"}
	for i, file := range []string{"ledger/journal", "ledger/log", "last-signed", "watermark"} {
		var markers []string
		// One at a time, since with both gone the second might never write that file again.
		for _, name := range failing {
			dir := n.Layout.NodeData(name)
			if filepath.Dir(file) == "." {
				dir = filepath.Dir(n.Layout.Watermark(name))
			}
			marker := filepath.Join(dir, filepath.Dir(file), failMarker)
			n.Must(os.WriteFile(marker+".new", []byte(filepath.Base(file)), 0o600))
			n.Must(os.Rename(marker+".new", marker))
			markers = append(markers, marker)
			mustFail(t, n, name, "no space left on device")
		}
		for at, name := range failing {
			n.Must(os.Remove(markers[at]))
			n.Revive(name)
		}
		mustExecute(t, n, file, uint64(i+2))
		n.Until("all four sign again", func() bool { return signing(t, n, 2) == 4 })
	}
}

func signing(t *testing.T, n *testnet.Net, asked int) uint64 {
	node := dialNode(t, n, asked)
	defer node.Close()
	routes, _ := node.Routes(n.Ctx, &ledgerv1.RoutesRequest{})
	return routes.GetValidators().GetSigning()
}

func ready(n *testnet.Net, name string) bool {
	response, err := http.Get("http://" + n.Process(name).Telemetry() + "/readyz")
	n.Must(err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestAValidatorStuckInASyncStopsCountingAndThenRecovers(t *testing.T) { atBothPaces(t, hangASync) }

func hangASync(t *testing.T, n *testnet.Net) {
	const stuck = "port.node2"
	mustExecute(t, n, "before", 1)
	n.Until("all four sign", func() bool { return signing(t, n, 0) == 4 })

	marker := filepath.Join(n.Layout.NodeData(stuck), "ledger", hangMarker)
	n.Must(os.WriteFile(marker, nil, 0o600))
	n.Until("its peers count three signers", func() bool { return signing(t, n, 0) == 3 })
	n.Until("it is not ready", func() bool { return !ready(n, stuck) })
	mustExecute(t, n, "meanwhile", 2)

	n.Must(os.Remove(marker))
	n.Until("it signs again by itself", func() bool { return signing(t, n, 0) == 4 && ready(n, stuck) })
	n.Process("port.node3").Kill()
	mustExecute(t, n, "after", 3)
}

// P1
func TestNodesWhoseStoresAreDeletedConfirmNothingMore(t *testing.T) { atBothPaces(t, deleteStores) }

func deleteStores(t *testing.T, n *testnet.Net) {
	mustExecute(t, n, "before", 1)
	store := func(name string) string { return filepath.Join(n.Layout.NodeData(name), "ledger") }
	aside := filepath.Join(t.TempDir(), "aside")
	for i, remove := range []func(dir string) error{
		func(dir string) error { return os.Rename(dir, aside) },
		func(dir string) error { return os.Rename(filepath.Join(dir, "state"), aside+"-state") },
		func(dir string) error {
			logs, _ := filepath.Glob(filepath.Join(dir, "log-*"))
			return os.Remove(logs[len(logs)-1])
		},
	} {
		name := fmt.Sprint("port.node", i)
		n.Must(remove(store(name)))
		mustFail(t, n, name, "deleted or replaced under the running node")
		n.Must(os.RemoveAll(n.Layout.NodeData(name)))
		n.Revive(name)
		n.Until("all four sign again", func() bool { return signing(t, n, 3) == 4 && ready(n, name) })
	}
	mustExecute(t, n, "after", 2)
}
