package disks_test

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// startWith runs a replicated port and a simulated bank, and settles the call "invoice". It returns that one's block.
func startWith(t *testing.T, edit func(*netfile.Ledger)) (_ *testnet.Net, height uint64) {
	port, bank := testnet.Ledger("port"), testnet.Ledger("bank")
	port.Engine, port.EmptyBlocks = netfile.Comet, new(true)
	edit(&port.Ledger)
	edit(&bank.Ledger)
	n := testnet.Start(t, port, bank)
	for _, key := range []string{"first", "invoice"} {
		ended, err := n.Client("port").Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: key})
		n.Must(err)
		height = ended.GetSettledHeight()
	}
	return n, height
}

// fillUntilGone makes large calls until no node of port has a file any more.
func fillUntilGone(n *testnet.Net, file string) {
	app := n.Client("port")
	n.Until("every node has deleted "+file, func() bool {
		// Once each node has begun another file, it needs only further blocks.
		var calls errgroup.Group
		for i := 0; i < 16 && !eachHasSeveral(n, file); i++ {
			calls.Go(func() error {
				payload := make([]byte, 128<<10)
				_, _ = rand.Read(payload) // A node would compress anything else.
				_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Payload: payload})
				return err
			})
		}
		n.Must(calls.Wait())
		left, _ := filepath.Glob(filepath.Join(n.Layout.NodeData("port.node*"), "ledger", file))
		return len(left) == 0
	})
}

func awaitAnswer(t *testing.T, n *testnet.Net, node int) {
	alone := dialNode(t, n, node)
	n.Until("the node answers", func() bool {
		_, err := alone.Info(n.Ctx, &ledgerv1.InfoRequest{})
		return err == nil
	})
}

// giveNewDisk returns once the node answers again.
func giveNewDisk(t *testing.T, n *testnet.Net, node int) {
	name := fmt.Sprint("port.node", node)
	n.Process(name).Kill()
	n.Must(os.RemoveAll(n.Layout.NodeData(name)))
	n.Revive(name)
	awaitAnswer(t, n, node)
}

// flipBit damages a block under a node.
func flipBit(n *testnet.Net, node string, height uint64) {
	dir := filepath.Join(n.Layout.NodeData(node), "ledger")
	offsets, errOffsets := os.ReadFile(filepath.Join(dir, "offsets"))
	frames, errFrames := os.OpenFile(filepath.Join(dir, "history"), os.O_RDWR, 0)
	n.Must(errors.Join(errOffsets, errFrames))
	at, one := int64(binary.BigEndian.Uint64(offsets[8*(height-1):]))-10, make([]byte, 1)
	_, errRead := frames.ReadAt(one, at)
	_, errWrite := frames.WriteAt([]byte{one[0] ^ 1}, at)
	n.Must(errors.Join(errRead, errWrite, frames.Close()))
}

// The two nodes do not restart, so they have not found their damage when the other two lose their disks.
func TestABlockWithOneSoundCopySurvivesNewDisksAndIsMended(t *testing.T) {
	t.Parallel()
	n, height := startWith(t, func(*netfile.Ledger) {})
	fillUntilGone(n, "*-00000000000000000001")
	for damaged := height - 2; damaged <= height+2; damaged++ {
		flipBit(n, "port.node0", damaged)
	}
	flipBit(n, "port.node1", height)
	giveNewDisk(t, n, 3)
	giveNewDisk(t, n, 2)
	n.Succeeds("calls port/echo", "invoice")

	n.Revive("port.node0")
	n.Until("the node has mended its disk", func() bool {
		mended, _ := os.ReadDir(filepath.Join(n.Layout.NodeData("port.node0"), "ledger", "mended"))
		return len(mended) == 5
	})
	n.Eventually("doctor", "Found 0 problems")
	for _, node := range []string{"port.node0", "port.node2", "port.node3"} {
		n.Stop(node)
		blocks, err := store.Open(filepath.Join(n.Layout.NodeData(node), "ledger"), store.Options{})
		n.Must(err)
		_, err = blocks.Block(height)
		n.Must(errors.Join(err, blocks.Close()))
	}
}

func TestDoctorFailsOnABlockWithNoSoundCopy(t *testing.T) {
	t.Parallel()
	n, height := startWith(t, func(*netfile.Ledger) {})
	for _, node := range n.Network.Ledger("port").Nodes {
		n.Until("the node has stored the block", func() bool {
			return n.Metric(node.Name, "ferry_ledger_height") > float64(height+2)
		})
		flipBit(n, node.Name, height)
	}
	n.Revive("port.gateway0") // It would answer from its memory.
	n.Eventually("calls port/echo", "damaged")
	n.Eventually("doctor", "lost block: port.node", fmt.Sprintf("block %d:", height))
	n.Expect("doctor", 1)
}

// serveBucket serves a new directory as a bucket with versions.
func serveBucket(t *testing.T) (dir string, _ *buckettest.Bucket) {
	dir = t.TempDir()
	bucket, err := buckettest.Start(dir, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	bucket.MayPrune.Store(true)
	buckettest.UseCredentials()
	return dir, bucket
}

func TestArchivedSpansOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	dir, bucket := serveBucket(t)
	n, _ := startWith(t, func(l *netfile.Ledger) { l.Archive, l.ArchiveVersioned = bucket.URL, true })
	for _, ledger := range []string{"port", "bank"} {
		n.Until("its first span is archived", func() bool {
			manifests, _ := filepath.Glob(filepath.Join(dir, ledger, "*", "000000000001.*.manifest"))
			return len(manifests) > 0
		})
	}
	fillUntilGone(n, "history")

	// A faulty node overwrites every object.
	objects, _ := filepath.Glob(filepath.Join(dir, "port", "*", "*"))
	for _, object := range objects {
		n.Must(errors.Join(os.WriteFile(dir+"/ruin", []byte("ruined"), 0o600), os.Rename(dir+"/ruin", object)))
	}
	for node := range 4 {
		giveNewDisk(t, n, node)
	}
	n.Revive("port.gateway0")
	n.Succeeds("calls port/echo", "first", "invoice")
	n.Eventually("doctor", "Found 0 problems")
}

func eachHasSeveral(n *testnet.Net, file string) bool {
	return !slices.ContainsFunc(n.Network.Ledger("port").Nodes, func(node netfile.Node) bool {
		later, _ := filepath.Glob(filepath.Join(n.Layout.NodeData(node.Name), "ledger", file+"-*"))
		return len(later) == 0
	})
}
