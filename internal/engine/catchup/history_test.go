package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// scratch overwrites the last bytes of an old block on a node's disk.
func (m *member) scratch(height uint64) {
	offsets, err := m.options.FS.Open(m.path + "/offsets")
	must(m.t, err)
	defer offsets.Close()
	var end [8]byte
	_, err = offsets.ReadAt(end[:], 8*int64(height-1))
	must(m.t, err)
	frames, err := m.options.FS.OpenReadWrite(m.path+"/history", vfs.WriteCategoryUnspecified)
	must(m.t, err)
	defer frames.Close()
	const junk = "scratched"
	_, err = frames.WriteAt([]byte(junk), int64(binary.BigEndian.Uint64(end[:]))-int64(len(junk)))
	must(m.t, err)
}

func TestAnEmptyNodeCopiesTheHistoryPastDamagedBlocks(t *testing.T) {
	const everywhere = 12
	nodes := newLedger(t, newChain(), 4)
	advance(100, nodes[1:]...)
	for i, peer := range nodes[1:] {
		peer.scratch(everywhere)
		peer.scratch(uint64(5 + i))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	must(t, nodes[0].Level(ctx, 100))
	must(t, nodes[0].Backfill(ctx))
	for height := uint64(1); height <= 100; height++ {
		_, err := nodes[0].store.Block(height)
		if height == everywhere && !errors.Is(err, store.ErrCorrupt) || height != everywhere && err != nil {
			t.Errorf("block %d gave %v", height, err)
		}
	}
}

func TestAnEmptyNodeWaitsForAPeerThatMayHaveADamagedBlock(t *testing.T) {
	const damaged = 12
	nodes := newLedger(t, newChainOf(7, 7), 7)
	advance(100, nodes[1:]...)
	for _, peer := range nodes[4:] {
		peer.scratch(damaged)
	}
	nodes[2].stop()
	must(t, nodes[0].Level(t.Context(), 100))
	must(t, nodes[0].persist(t.Context(), "test", func(s *session) error {
		must(t, s.seat(t.Context()))
		if hole, err := s.pastDamage(t.Context(), damaged, errors.New("the batch failed")); err == nil {
			t.Errorf("it takes %v while a peer is away", hole)
		}
		return nil
	}))
	nodes[2].restart()
	must(t, nodes[0].Backfill(t.Context()))
	_, err := nodes[0].store.Block(damaged)
	must(t, err)
}

func loseRotation(peers []*member) {
	for _, peer := range peers {
		// A later rotation makes the present root of no use.
		peer.config.RegistryOf = func(kv.Reader) *registry.Registry {
			return &registry.Registry{Root: peer.chain.root(1), Rotations: []uint64{rotationHeight, 100}}
		}
		peer.config.Kept = func(uint64) (*ledgerv1.Block, error) { return nil, history.ErrProofLost }
		peer.restart()
		peer.scratch(rotationHeight)
	}
}

func TestAnEmptyNodeCopiesTheBlocksAfterALostRotation(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(100, nodes[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	must(t, nodes[0].Level(ctx, 100))
	loseRotation(nodes[1:])
	must(t, nodes[0].Backfill(ctx))
	for height := uint64(rotationHeight + 1); height <= 100; height++ {
		got, err := nodes[0].store.Block(height)
		if want, _ := nodes[1].store.Block(height); err != nil || event.CommitmentOf(got) != event.CommitmentOf(want) {
			t.Errorf("block %d is %v: %v", height, got, err)
		}
	}
}

func TestALiarGetsNoBadAttestationStoredAfterALostRotation(t *testing.T) {
	c := newChain()
	nodes := newLedger(t, c, 4)
	advance(100, nodes[1:]...)
	must(t, nodes[0].Level(t.Context(), 100))
	nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
		return faulty{service: honest, record: func(r *ledgerv1.Block) {
			if r.GetHeight() > rotationHeight {
				r.Attestation[len(r.Attestation)-9]++
			}
		}}
	}
	loseRotation(nodes[1:])
	// The liar is the first that is asked for the blocks after the hole.
	must(t, nodes[0].persist(t.Context(), "test", func(s *session) error {
		for height := uint64(rotationHeight + 1); height < 100; height++ {
			records, err := s.history(t.Context(), height, height)
			must(t, err)
			if len(records[0].GetAttestation()) > 0 {
				must(t, s.succession().follow(c.root(1), height, records))
			}
		}
		return nil
	}))
	must(t, nodes[0].Backfill(t.Context()))
}

func TestSparesThatAreOffAreNotAwaitedForADamagedBlock(t *testing.T) {
	const damaged = 12
	for _, size := range []int{6, 7, 10} {
		nodes := withSparesOff(t, newChain(), size, 4)
		advance(100, nodes[1:4]...)
		for _, peer := range nodes[1:4] {
			peer.scratch(damaged)
		}
		must(t, nodes[0].Level(t.Context(), 100))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		must(t, nodes[0].Backfill(ctx))
		if _, err := nodes[0].store.Block(damaged); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("of %d nodes, the block gives %v", size, err)
		}
	}
}

func TestANodeDoesNotJoinItsFalseBlocksToTheTrueHistory(t *testing.T) {
	c := newChain()
	forged := *c
	forged.flavour, forged.forkAfter = 1, 5
	nodes := newLedger(t, c, 4)
	nodes[0].chain = &forged
	advance(12, nodes[0])
	advance(150, nodes[1:]...)
	nodes[0].copyUnchecked()
	for range 2 {
		err := nodes[0].Backfill(t.Context())
		if err == nil || !strings.Contains(err.Error(), "block 12 is of another") {
			t.Errorf("got %v", err)
		}
		nodes[0].restart()
	}
}
