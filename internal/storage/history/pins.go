package history

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
)

// Each key of the pins is one of these and a number.
const (
	// archivedKind holds the manifest that this node has pinned, and reads the span by.
	archivedKind = 'a'
	// coveredKind has one key, which holds the height up to which the node answers whether it has the blocks or not.
	coveredKind = 'c'
	// keptKind has a height in place of the span. It holds what Keep returns.
	keptKind = 'k'
	// tendingKind has one key, which holds a tending.
	tendingKind = 'w'
)

// pins holds what a node has left of archived blocks: their digests and keys, some proofs, and where they are.
// Unlike the index, it may be the only copy.
type pins struct{ table }

// openPins sets damaged pins aside, and the siblings and the archive then stand in for them.
func openPins(config Config, logger *slog.Logger) (pins, error) {
	setAside := func(disk vfs.FS, dir string) error {
		return disk.Rename(dir, dir+".damaged-"+time.Now().UTC().Format("20060102T150405.000"))
	}
	t, err := openTable(config, config.PinDir, logger, setAside, func(t table) error {
		_, err := t.count(archivedKind)
		return err
	})
	return pins{t}, err
}

// inherit takes what the pins lack from an index in which an earlier release kept them. That keeps its copy, for the
// release to go back to. Damage ends it, as if the rest had never been there.
func (x pins) inherit(from index) error {
	pinned, err := x.count(archivedKind)
	for kind, first := range map[byte]uint64{archivedKind: pinned, keptKind: 0, tendingKind: 0} {
		errRead := from.between(key(kind, nil, first), []byte{kind + 1}, func(entries *pebble.Iterator) {
			for more := entries.First(); more && err == nil; more = entries.Next() {
				var own []byte
				if own, err = x.get(entries.Key()); own == nil && err == nil {
					err = x.set(entries.Key(), entries.Value())
				}
			}
		})
		if !pebble.IsCorruptionError(errRead) && !errors.Is(errRead, store.ErrCorrupt) {
			err = errors.Join(err, errRead)
		}
	}
	return err
}

var errUnpinned = errors.New("this node has no manifest of them")

func (x pins) pin(span uint64, manifest archive.Manifest) error {
	return x.set(key(archivedKind, nil, span), manifest.Encode())
}

// pinned fails with errUnpinned if there is none. The manifest may lack its note.
func (x pins) pinned(span uint64) (archive.Manifest, error) {
	encoded, err := x.get(key(archivedKind, nil, span))
	if encoded == nil {
		return archive.Manifest{}, cmp.Or(err, errUnpinned)
	}
	manifest, err := archive.DecodeManifest(encoded, firstOf(span), lastOf(span))
	return manifest.Allowing(math.MaxUint32), err
}
