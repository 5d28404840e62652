package gateway_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestR13AnOpenCallNeedsNothingFromTheArchive(t *testing.T) {
	t.Parallel()
	port := testnet.Ledger("port")
	port.Archive, port.BlockMS, port.FinalityMS = t.TempDir(), 10, 5
	n := testnet.Start(t, port, testnet.Ledger("bank"), testnet.Ledger("customs"))
	app := n.Client("port")
	_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "customs/echo", Key: "first"})
	n.Check(err)
	customs := n.Process("customs.node0")
	n.Check(customs.Signal(syscall.SIGKILL))
	<-customs.Done()
	saved, err := app.Send(n.Ctx, client.Call{From: "echo", To: "customs/echo", Key: "open", Payload: []byte("hello")})
	n.Check(err)

	// Results that do not compress fill the history's first file, which then leaves the node.
	for i := range 80 {
		noise := make([]byte, 256<<10)
		_, _ = rand.Read(noise)
		_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: fmt.Sprint(i), Payload: noise})
		n.Check(err)
	}
	n.Until("the node has freed its first blocks", func() bool {
		_, err := os.Stat(filepath.Join(n.Layout.NodeData("port.node0"), "history"))
		return os.IsNotExist(err)
	})
	n.Check(os.Rename(filepath.Join(port.Archive, "port"), filepath.Join(port.Archive, "lost")))
	// Neither the node nor the relay may have the delivery in memory.
	for _, name := range []string{"port.node0", "relay-0", "customs.node0"} {
		n.Revive(name)
	}
	status, err := app.Await(n.Ctx, "echo", saved)
	if n.Check(err); string(status.Result) != "hello" {
		t.Errorf("the call ended as %v", status)
	}
}
