package sighting

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/transport/wake"
)

// The book's file is a series of JSON objects. The first has every peer, and each later one those that had changed.
const (
	// writeGap follows each write.
	writeGap = time.Second
	// syncGap follows each sync. What a loss of power takes meanwhile, the node borrows from its siblings. If they lost
	// it too, the peer's keepers have a proof, and this ledger's state still says which segment it has taken.
	syncGap = 10 * time.Second
	// The file is written afresh once its later objects are growthBytes larger than its first.
	growthBytes = 256 << 10
)

// readBook returns all that comes before any damage.
func readBook(path string) (map[string][]entry, error) {
	byPeer := map[string][]entry{}
	stored, err := os.ReadFile(path)
	for objects := json.NewDecoder(bytes.NewReader(stored)); err == nil; {
		var changed map[string][]entry
		if err = objects.Decode(&changed); err == nil {
			maps.Copy(byPeer, changed)
		}
	}
	if errors.Is(err, io.EOF) {
		return byPeer, nil
	}
	return byPeer, err
}

// Run keeps the file up to date until ctx ends, and leaves it as one object.
func (b *Book) Run(ctx context.Context) {
	// room is how much may be added to the file. An earlier run may have left it torn.
	room, added := 0, false
	var syncDue <-chan time.Time
	var written time.Time
	for stopping := b.config.File == ""; !stopping; written = time.Now() {
		sync := false
		select {
		case <-b.unwritten:
			b.awaitTurn(ctx, written.Add(writeGap))
		case <-syncDue:
			sync, syncDue = true, nil
		case <-ctx.Done():
			stopping = true
		}
		var err error
		switch changes := b.takeChanges(); {
		case changes == nil && !added:
		case stopping || len(changes) >= room:
			whole := b.encode()
			err = files.Replace(vfs.Default, b.config.File, whole)
			room, added, syncDue = len(whole)+growthBytes, false, nil
		default:
			err = addTo(b.config.File, changes, sync)
			if room, added = room-len(changes), true; !sync && syncDue == nil {
				syncDue = time.After(syncGap)
			}
		}
		if err != nil {
			b.logger.Warn("cannot record what was last seen of other ledgers", "error", err)
			room, added = 0, true
			wake.Raise(b.unwritten)
		}
	}
}

// awaitTurn waits until a write is due. A block that comes shortly before then takes the write among its own chores.
func (b *Book) awaitTurn(ctx context.Context, due time.Time) {
	ctx, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	for ctx.Err() == nil {
		select {
		case <-b.writable:
			if time.Until(due) < writeGap/3 {
				wake.Sleep(ctx, wake.Settle)
				return
			}
		case <-ctx.Done():
		}
	}
}

// takeChanges returns the entries of the peers that have changed since the last call, or nil.
func (b *Book) takeChanges() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.changed) == 0 {
		return nil
	}
	defer clear(b.changed)
	encoded, _ := json.Marshal(b.changed) // every field has a type that marshals
	return encoded
}

func (b *Book) encode() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	encoded, _ := json.Marshal(b.byPeer) // every field has a type that marshals
	return encoded
}
