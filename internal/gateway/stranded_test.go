package gateway_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func archivingPort(t *testing.T) netfile.LedgerPlan {
	port := testnet.Ledger("port")
	port.Archive, port.BlockMS, port.FinalityMS = t.TempDir(), 10, 5
	port.ArchiveVersioned = true
	return port
}

// largeCalls fill the history's first file, since their results do not compress.
const largeCalls = 80

// freeFirstBlocks has port's first blocks leave its node, which frees whole files.
func freeFirstBlocks(n *testnet.Net, app *client.Client) {
	var calls errgroup.Group
	calls.SetLimit(8)
	for i := range largeCalls {
		calls.Go(func() error {
			noise := make([]byte, 256<<10)
			_, _ = rand.Read(noise)
			_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: fmt.Sprint(i), Payload: noise})
			return err
		})
	}
	n.Must(calls.Wait())
	n.Until("the node has freed its first blocks", func() bool {
		_, err := os.Stat(filepath.Join(n.Layout.NodeData("port.node0"), "history"))
		return os.IsNotExist(err)
	})
}

// loseFirstBlocks has port's first blocks leave its node, and then its archive.
func loseFirstBlocks(n *testnet.Net, app *client.Client, archive string) {
	freeFirstBlocks(n, app)
	n.Must(os.Rename(filepath.Join(archive, "port"), filepath.Join(archive, "lost")))
	n.Revive("port.node0") // It has some objects in memory.
}

func TestR13AnOpenCallNeedsNothingFromTheArchive(t *testing.T) {
	t.Parallel()
	port := archivingPort(t)
	n := testnet.Start(t, port, testnet.Ledger("bank"), testnet.Ledger("customs"))
	app := n.Client("port")
	_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "customs/echo", Key: "first"})
	n.Must(err)
	customs := n.Process("customs.node0")
	n.Must(customs.Signal(syscall.SIGKILL))
	<-customs.Done()
	saved, err := app.Send(n.Ctx, client.Call{From: "echo", To: "customs/echo", Key: "open", Payload: []byte("hello")})
	n.Must(err)

	loseFirstBlocks(n, app, port.Archive)
	n.Revive("relay-0") // It has the delivery in memory.
	n.Revive("customs.node0")
	status, err := app.Await(n.Ctx, "echo", saved)
	if n.Must(err); string(status.Result) != "hello" {
		t.Errorf("the call ended as %v", status)
	}
}

func TestAGatewayThatFellBehindNeedsNothingFromTheArchive(t *testing.T) {
	t.Parallel()
	port := archivingPort(t)
	port.GatewayCount = 2
	n := testnet.Start(t, port, testnet.Ledger("bank"))
	through := func(gateway int) *client.Client {
		app, err := client.New(client.Config{Gateways: n.Gateways("port")[gateway:][:1], Token: n.Token("port")})
		n.Must(err)
		t.Cleanup(app.Close)
		return app
	}
	paused := n.Process("port.gateway0")
	n.Pause(paused)
	n.Revive("port.node0") // Its stream ends, so that no later block waits in the socket.
	loseFirstBlocks(n, through(1), port.Archive)
	n.Must(paused.Signal(syscall.SIGCONT))

	call := client.Call{From: "echo", To: "bank/echo", Key: "after", Payload: []byte("hello")}
	status, err := through(0).Call(n.Ctx, call)
	if n.Must(err); string(status.Result) != "hello" {
		t.Errorf("the call ended as %v", status)
	}
}
