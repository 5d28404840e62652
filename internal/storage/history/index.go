package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
)

// Each key of the index is one of these, a name and a span's number.
const (
	// answerKind is named by a question, and holds the span's blocks that answer it.
	answerKind = 'q'
	// timesKind is named by the latest time up to the span's end, and holds the times of its blocks.
	timesKind = 't'
	// refiledKind has one key, which says that timesKind is named so throughout.
	refiledKind = 'r'
	// indexedKind has no name and no value. It marks a span as indexed.
	indexedKind = 'i'
	// archivedKind has no name. It holds the manifest that this node has pinned, and reads the span by.
	archivedKind = 'a'
	// keptKind has no name, and a height in place of the span. It holds what Keep returns.
	keptKind = 'k'
	// tendingKind has one key, which holds a tending.
	tendingKind = 'w'
)

const (
	indexMemoryBytes = 1 << 20
	numberBytes      = 8
)

// index holds the summaries of whole spans. All of it can be made again, so it keeps no log, and
// whatever a crash takes from its end is indexed anew.
type index struct {
	db      *pebble.DB
	trouble *trouble
}

// openIndex starts afresh if what is there cannot be opened. With no directory it lives in memory.
func openIndex(config Config, logger *slog.Logger) (index, error) {
	dir, disk := config.IndexDir, cmp.Or(config.fs, vfs.Default)
	if dir == "" {
		disk = vfs.NewMem()
	}
	trouble := &trouble{logger: logger.With("dir", dir)}
	open := func() (*pebble.DB, error) {
		options := store.PebbleOptions(disk, logger, trouble.note)
		// Nothing can end a write that Pebble holds back, so it holds none. They are refused while it is in trouble.
		options.MemTableStopWritesThreshold, options.L0StopWritesThreshold = math.MaxInt32, math.MaxInt32
		options.CacheSize, options.MemTableSize = indexMemoryBytes, indexMemoryBytes
		// Each flush is small and covers every key, so it must not have much to be merged with.
		options.LBaseMaxBytes = indexMemoryBytes
		db, err := pebble.Open(dir, options)
		if err != nil {
			return nil, err
		}
		if err := (index{db, trouble}).refileTimes(); err != nil {
			return nil, errors.Join(err, db.Close())
		}
		return db, nil
	}
	db, err := open()
	if err != nil {
		logger.Warn("making the index of the history again", "dir", dir, "reason", err)
		if err = disk.RemoveAll(dir); err == nil {
			db, err = open()
		}
	}
	return index{db, trouble}, err
}

func key(kind byte, name []byte, span uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{kind}, name...), span)
}

func spanIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-numberBytes:]) }

func number(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// add indexes a whole span, all at once.
func (x index) add(span uint64, s *summary) error {
	batch := x.db.NewBatch()
	defer batch.Close()
	err := errors.Join(x.trouble.err(),
		batch.Set(key(indexedKind, nil, span), nil, nil),
		x.addTimes(batch, span, s.timesMs))
	for question, blocks := range s.answers() {
		err = errors.Join(err, batch.Set(key(answerKind, question.appendTo(nil), span), number(blocks), nil))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

var errUnpinned = errors.New("this node has no manifest of them")

func (x index) pin(span uint64, manifest archive.Manifest) error {
	return x.set(key(archivedKind, nil, span), manifest.Encode())
}

// pinned fails with errUnpinned if there is none. The manifest may lack its note.
func (x index) pinned(span uint64) (archive.Manifest, error) {
	encoded, err := x.get(key(archivedKind, nil, span))
	if encoded == nil {
		return archive.Manifest{}, cmp.Or(err, errUnpinned)
	}
	manifest, err := archive.DecodeManifest(encoded, firstOf(span), lastOf(span))
	return manifest.Allowing(math.MaxUint32), err
}

func (x index) set(key, value []byte) error {
	if err := x.trouble.err(); err != nil {
		return err
	}
	return x.db.Set(key, value, pebble.NoSync)
}

// settle deletes some nameless keys, and returns once the whole index is on the disk.
func (x index) settle(kind byte, unwanted iter.Seq[uint64]) error {
	for number := range unwanted {
		if err := x.db.Delete(key(kind, nil, number), pebble.NoSync); err != nil {
			return err
		}
	}
	return x.sync()
}

// sync returns once the whole index is on the disk, or Pebble has failed to put it there.
func (x index) sync() error {
	if err := x.trouble.err(); err != nil {
		return err
	}
	flushed, err := x.db.AsyncFlush()
	for ; err == nil; err = x.trouble.err() {
		select {
		case <-flushed:
			return nil
		case <-time.After(troublePause):
		}
	}
	return err
}

// numbers returns those of a kind's nameless keys.
func (x index) numbers(kind byte) (map[uint64]bool, error) {
	found := map[uint64]bool{}
	return found, x.between([]byte{kind}, []byte{kind + 1}, func(entries *pebble.Iterator) {
		for more := entries.First(); more; more = entries.Next() {
			found[spanIn(entries.Key())] = true
		}
	})
}

// get returns nil for a key that is absent.
func (x index) get(key []byte) ([]byte, error) { return store.PebbleGet(x.db, key) }

// flush starts to write what is in memory to the disk.
func (x index) flush() error {
	if err := x.trouble.err(); err != nil {
		return err
	}
	_, err := x.db.AsyncFlush()
	return err
}

func (x index) between(first, end []byte, use func(*pebble.Iterator)) error {
	entries, err := x.db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	if err != nil {
		return err
	}
	use(entries)
	return entries.Close()
}

// count returns how many spans have a nameless key of some kind. They are always the first ones.
func (x index) count(kind byte) (spans uint64, err error) {
	err = x.between([]byte{kind}, []byte{kind + 1}, func(entries *pebble.Iterator) {
		if entries.Last() {
			spans = spanIn(entries.Key()) + 1
		}
	})
	return spans, err
}

// answers returns the indexed blocks from a height on that answer a question, until it has enough.
func (x index) answers(question topic, from uint64, enough int) (heights []uint64, err error) {
	name := question.appendTo(nil)
	err = x.between(key(answerKind, name, spanOf(from)), key(answerKind, name, math.MaxUint64),
		func(entries *pebble.Iterator) {
			for more := entries.First(); more && len(heights) < enough; more = entries.Next() {
				heights = appendHeights(heights, spanIn(entries.Key()), binary.BigEndian.Uint64(entries.Value()), from)
			}
		})
	return heights, err
}

func appendHeights(heights []uint64, span, blocks, from uint64) []uint64 {
	for height := firstOf(span); blocks != 0; height, blocks = height+1, blocks>>1 {
		if blocks&1 != 0 && height >= from {
			heights = append(heights, height)
		}
	}
	return heights
}
