package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestShortGapTakesWritesAcrossARotation(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(rotationHeight-2, nodes...)
	advance(rotationHeight+3, nodes[1:]...)
	must(t, nodes[0].Level(t.Context(), 0))
	nodes[0].check(rotationHeight + 3) // a copy of the state would have left a gap
}

func TestOldDiskTakesTheStateWithOnePeerDown(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(12, nodes...)
	nodes[0].commit()
	advance(150, nodes[1:]...)
	nodes[1].stop()
	must(t, nodes[0].Level(t.Context(), 0))
	if first, last, _ := nodes[0].store.Gap(); first > 14 || last != 149 {
		t.Fatalf("the history lacks blocks %d to %d", first, last)
	}
	advance(170, nodes[0], nodes[2], nodes[3])
	nodes[0].restart()
	nodes[0].catchUp(0)
	nodes[0].check(170)
}

func TestHistorySurvivesTheReplacementOfEveryNode(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(80, nodes...)
	for _, node := range nodes {
		height := node.store.Height()
		node.wipe()
		node.catchUp(height)
		advance(height+15, nodes...)
	}
	for _, node := range nodes {
		node.check(140)
	}
}

func TestOneSurvivingCopyServesOnceItIsOnTwoNodes(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(150, nodes[0])
	if err := nodes[3].attempt(150); !errors.Is(err, errFewCopies) {
		t.Fatalf("with one copy: %v", err)
	}
	nodes[0].stop()
	copied := vfs.NewMem()
	_, err := vfs.Clone(nodes[0].options.FS, copied, "data", "data")
	must(t, err)
	nodes[1].options.FS = copied
	nodes[0].restart()
	nodes[1].restart()
	nodes[3].catchUp(150)
	nodes[3].check(150)
}

func TestVerifyGoesByTheValidatorsOfTheBlocksTime(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(rotationHeight+2, nodes[:2]...)
	for height := uint64(rotationHeight); height <= rotationHeight+1; height++ {
		record, err := nodes[1].store.Block(height)
		must(t, err)
		must(t, nodes[0].Verify(record))
		record.Attestation[len(record.Attestation)-1] ^= 1
		if nodes[0].Verify(record) == nil {
			t.Errorf("a spoiled attestation of block %d passed", height)
		}
	}
}

func TestEmptyNodeCatchesUpWithAMovingLedger(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(100, nodes[1:]...)
	var making sync.WaitGroup
	making.Go(func() {
		for height := range uint64(600) {
			advance(height+1, nodes[1:]...)
		}
	})
	nodes[0].catchUp(300)
	making.Wait()
	nodes[0].catchUp(600)
	nodes[0].check(600)
}

func TestOwnBlockGetsItsAttestationFromOnePeer(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(rotationHeight-1, nodes...)
	for _, node := range nodes[:3] {
		node.commit()
	}
	advance(rotationHeight, nodes[3])
	nodes[0].restart()
	must(t, nodes[0].Level(t.Context(), 0))
	nodes[0].check(rotationHeight)
	if left := nodes[0].store.Unattested(); len(left) > 0 {
		t.Fatalf("the engine is asked to attest %v", left)
	}
}

func TestUnattestedBlockNeedsTwoPeers(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(100, nodes[1:]...)
	nodes[1].commit()
	if err := nodes[0].attempt(101); err == nil || nodes[0].store.Height() != 100 {
		t.Fatalf("at block %d: %v", nodes[0].store.Height(), err)
	}
	// After a power cut the peers can still give the state before their last block.
	nodes[2].commit()
	nodes[1].restart()
	nodes[2].restart()
	nodes[3].stop()
	nodes[0].wipe()
	nodes[0].catchUp(101)
	record, err := nodes[0].store.Logged(101)
	must(t, err)
	nodes[0].attest(record)
	nodes[0].check(101)
}

func TestSmallLedgers(t *testing.T) {
	alone := newLedger(t, newChain(), 1)[0]
	advance(3, alone)
	must(t, alone.Level(t.Context(), 3))
	if err := alone.Level(t.Context(), 4); !errors.Is(err, ErrBehind) {
		t.Fatalf("got %v", err)
	}
	pair := newLedger(t, newChain(), 2)
	must(t, pair[0].Level(t.Context(), 0))
	advance(100, pair[1])
	pair[0].catchUp(0)
	pair[0].check(100)
}

func TestLevelEndsWithItsContext(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := nodes[0].Level(ctx, 1); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
}

func TestMigrationGoesToTheHighestNode(t *testing.T) {
	c := newChain()
	c.unchained, c.idle = 42, 42
	nodes := newLedger(t, c, 4)
	advance(2, nodes[0])
	advance(40, nodes[1])
	advance(41, nodes[2])
	advance(42, nodes[3])
	nodes[3].stop()
	if err := nodes[2].attempt(0); err == nil {
		t.Fatal("it went on without the node that was ahead")
	}
	nodes[3].restart()
	var levelling sync.WaitGroup
	for _, node := range nodes {
		levelling.Go(func() { node.catchUp(0) })
	}
	levelling.Wait()
	advance(45, nodes...)
	for _, node := range nodes {
		node.check(45)
	}
}

func TestPowerCutAtEveryWriteOfCatchingUp(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := newLedger(t, newChain(), 4)
	node, disk := nodes[0], vfs.NewCrashableMem()
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	node.options.FS = disk
	node.restart()
	advance(25, nodes...)
	advance(60, nodes[1:]...)
	node.options.FS = disktest.Before(disk, func(string) error {
		mu.Lock()
		defer mu.Unlock()
		cuts = append(cuts, disktest.PowerCut(disk, random))
		return nil
	})
	node.restart()
	node.catchUp(0)
	node.stop()
	for _, cut := range cuts {
		node.options.FS = cut
		node.restart()
		if node.store.Height() < 25 {
			t.Fatalf("it went back to block %d", node.store.Height())
		}
		node.catchUp(0)
		node.check(60)
	}
}

func TestRootOfAForgottenRotationComesFromTheKeptBlock(t *testing.T) {
	c := newChain()
	nodes := newLedger(t, c, 2)
	advance(100, nodes[1])
	node := nodes[0]
	must(t, node.Level(t.Context(), 0))
	must(t, node.store.Forget(90))
	// A later rotation makes the present root of no use for block 95.
	node.Node.config.RegistryOf = func(kv.Reader) *registry.Registry {
		return &registry.Registry{Root: c.root(0), Rotations: []uint64{rotationHeight, 98}}
	}
	node.Node.config.Kept = nodes[1].store.Block
	if root, err := node.RootAt(95); err != nil || !root.Equal(c.root(1)) {
		t.Fatalf("got %v, %v", root, err)
	}
}
