package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store"
)

const (
	tableMemoryBytes = 1 << 20
	tableFileShare   = 32
	numberBytes      = 8
	// damagedName is a file in a table's directory that has the next start discard it.
	damagedName = "damaged"
)

// table is a small database with no log. A crash takes only its latest writes.
type table struct {
	db      *pebble.DB
	trouble *trouble
}

// openTable discards what is there if that is damaged or cannot be prepared. With no directory it lives in memory.
func openTable(
	config Config, dir string, logger *slog.Logger, discard func(vfs.FS, string) error, prepare func(table) error,
) (table, error) {
	disk := cmp.Or(config.fs, vfs.Default)
	if dir == "" {
		disk = vfs.NewMem()
	}
	trouble, damaged := &trouble{logger: logger.With("dir", dir)}, disk.PathJoin(dir, damagedName)
	options := store.PebbleOptions(disk, logger, func(err error) {
		if errors.Is(err, store.ErrCorrupt) {
			_ = files.Replace(disk, damaged, nil) // The next read of the damage tries again.
		}
		trouble.note(err)
	})
	// Nothing can end a write that Pebble holds back, so it holds none. They are refused while it is in trouble.
	options.MemTableStopWritesThreshold, options.L0StopWritesThreshold = math.MaxInt32, math.MaxInt32
	options.CacheSize, options.MemTableSize = tableMemoryBytes, tableMemoryBytes
	// Each flush is small and covers every key, so it must not have much to be merged with.
	options.LBaseMaxBytes = tableMemoryBytes
	open := func() (t table, err error) {
		if _, err := disk.Stat(damaged); err == nil {
			return t, store.ErrCorrupt
		}
		if t.db, err = store.OpenPebble(dir, options, tableFileShare); err != nil {
			return t, err
		}
		t.trouble = trouble
		if err := prepare(t); err != nil {
			return t, errors.Join(err, t.db.Close())
		}
		return t, nil
	}
	if err := resyncManifest(disk, dir); err != nil {
		return table{}, err
	}
	t, err := open()
	if err == nil || isPassing(err) {
		return t, err
	}
	logger.Warn("making a table of the history again", "dir", dir, "reason", err)
	if err := discard(disk, dir); err != nil {
		return table{}, err
	}
	trouble.clear()
	return open()
}

// isPassing reports whether a failure is the machine's, and says nothing about the files.
func isPassing(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{
		syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EACCES, syscall.EROFS,
	}, errno)
}

// resyncManifest comes before Pebble deletes files on the word of a manifest that may be only in the kernel's cache.
func resyncManifest(disk vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, disk)
	if err != nil || !found.Exists {
		return nil //nolint:nilerr // Pebble then starts afresh, or refuses it.
	}
	manifest, err := files.Read(disk, found.ManifestFilename)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.Resync(disk, found.ManifestFilename, manifest, 0)
}

func (x table) close() error { return errors.Join(x.sync(), x.db.Close()) }

func key(kind byte, name []byte, span uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{kind}, name...), span)
}

func spanIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-numberBytes:]) }

func number(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func (x table) set(key, value []byte) error {
	if err := x.trouble.err(); err != nil {
		return err
	}
	return x.db.Set(key, value, pebble.NoSync)
}

// settle deletes some nameless keys, and returns once the whole table is on the disk.
func (x table) settle(kind byte, unwanted iter.Seq[uint64]) error {
	for number := range unwanted {
		if err := x.db.Delete(key(kind, nil, number), pebble.NoSync); err != nil {
			return err
		}
	}
	return x.sync()
}

// sync returns once the whole table is on the disk, or Pebble has failed to put it there.
func (x table) sync() error {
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
func (x table) numbers(kind byte) (map[uint64]bool, error) {
	found := map[uint64]bool{}
	return found, x.between([]byte{kind}, []byte{kind + 1}, func(entries *pebble.Iterator) {
		for more := entries.First(); more; more = entries.Next() {
			found[spanIn(entries.Key())] = true
		}
	})
}

// get returns nil for a key that is absent.
func (x table) get(key []byte) ([]byte, error) { return store.PebbleGet(x.db, key) }

// flush starts to write what is in memory to the disk.
func (x table) flush() error {
	if err := x.trouble.err(); err != nil {
		return err
	}
	_, err := x.db.AsyncFlush()
	return err
}

func (x table) between(first, end []byte, use func(*pebble.Iterator)) error {
	entries, err := x.db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	if err != nil {
		return err
	}
	use(entries)
	return entries.Close()
}

// count returns how many spans have a nameless key of some kind. They are always the first ones.
func (x table) count(kind byte) (spans uint64, err error) {
	err = x.between([]byte{kind}, []byte{kind + 1}, func(entries *pebble.Iterator) {
		if entries.Last() {
			spans = spanIn(entries.Key()) + 1
		}
	})
	return spans, err
}
