package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store"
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
