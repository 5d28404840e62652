package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store/keyfile"
	"tidewater.example/ferry/internal/wire/kv"
)

const (
	tablesName  = "state"
	stagingName = "staging"

	// statePrefix comes before each of the ledger's keys in Pebble.
	statePrefix = 's'
)

// tables is the checkpointed state: Pebble, and the index of permanent keys. Pebble is written only by ingesting
// sorted tables, so it needs no log or memtable of its own.
type tables struct {
	path    string
	db      *pebble.DB
	options *pebble.Options
	keys    *keyIndex
	staging directory
	// large marks the kinds of key, told by their first byte, that the last checkpoint had many of.
	large [256]bool
	// bytes is their size at the last checkpoint.
	bytes atomic.Int64
	// floor is that of their roomGuard.
	floor atomic.Int64
}

// openTables checks the tables and reads their mark. They cannot be used until openForWriting.
func openTables(
	dir directory, salt salt, logger *slog.Logger, fail func(error) error, pending *repairs,
) (*tables, mark, error) {
	t := &tables{path: dir.join(tablesName), staging: directory{dir.fs, dir.join(stagingName)}}
	t.options = tableOptions(roomGuard{dir.fs, &t.floor}, logger, fail)
	m, err := peekMark(t.path, tableOptions(dir.fs, logger, fail), pending)
	if errno := syscall.Errno(0); err != nil && (!errors.As(err, &errno) || errors.Is(err, fs.ErrNotExist)) {
		// Pebble has no one error for files that do not fit together.
		return nil, m, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err == nil {
		t.keys, err = openKeyIndex(dir, salt, m.keyFiles, fail)
	}
	if err != nil {
		return nil, m, err
	}
	return t, m, nil
}

// peekMark opens Pebble only for reading. Otherwise it would take a damaged end of its manifest for a torn
// one, and delete the tables that were named there.
func peekMark(path string, options *pebble.Options, pending *repairs) (mark, error) {
	found, err := pebble.Peek(path, options.FS)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !found.Exists {
		return mark{}, nil
	} else if err != nil {
		return mark{}, err
	}
	manifest, err := files.Read(options.FS, found.ManifestFilename)
	if err != nil {
		return mark{}, err
	}
	pending.add(found.ManifestFilename, manifest, 0)
	options.ReadOnly = true
	db, err := OpenPebble(path, options, tableFileShare)
	if err != nil {
		return mark{}, err
	}
	m, err := readMark(db)
	return m, errors.Join(err, db.Close())
}

func (t *tables) openForWriting() (err error) {
	if err := t.staging.fs.RemoveAll(t.staging.path); err != nil {
		return err
	}
	if err := t.staging.make(); err != nil {
		return err
	}
	if t.db, err = OpenPebble(t.path, t.options, tableFileShare); err != nil {
		return classify(err)
	}
	t.measure()
	return t.keys.removeLeftovers()
}

func tableOptions(disk vfs.FS, logger *slog.Logger, fail func(error) error) *pebble.Options {
	options := PebbleOptions(disk, logger, func(err error) {
		if !errors.Is(err, errNoRoom) {
			_ = fail(err)
		}
	})
	options.MemTableSize, options.CacheSize = 256<<10, tableCacheBytes
	options.L0CompactionThreshold, options.L0StopWritesThreshold = levelZeroThreshold, 64
	for level := range options.Levels {
		options.TargetFileSizes[level] = tableBytes
		options.Levels[level].BlockSize = tableBlockBytes
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	options.EnsureDefaults()
	return options
}

func (t *tables) measure() {
	keys := t.keys.pin()
	defer keys.release()
	t.bytes.Store(t.db.Metrics().Total().TablesSize + keys.bytes())
}

func (t *tables) close() error {
	t.keys.close()
	if t.db == nil {
		return nil
	}
	return t.db.Close()
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, keyfile.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// pinnedTables reads the tables as they were at one moment.
//
// It seeks with long-lived iterators because DB.Get sets up each level afresh for every key, and
// skips the bloom filters of the last level, where most keys are. Every new call looks up a key
// that is absent.
type pinnedTables struct {
	keys pinnedKeys
	memo memo

	mu     sync.Mutex
	origin *pebble.Iterator
	idle   []*cursor
}

type cursor struct {
	// iterator is a clone of origin.
	iterator, origin *pebble.Iterator
	keys             pinnedKeys
	key              []byte
	err              error
	// gaps has one for each kind of key that has been sought.
	gaps [256]*gap
}

func (t *tables) pin(known memo) (*pinnedTables, error) {
	origin, err := t.iterate()
	if err != nil {
		return nil, err
	}
	return &pinnedTables{keys: t.keys.pin(), memo: known, origin: origin}, nil
}

func (t *tables) iterate() (*pebble.Iterator, error) {
	return t.db.NewIter(&pebble.IterOptions{
		UseL6Filters: true, LowerBound: []byte{statePrefix}, UpperBound: []byte{statePrefix + 1},
	})
}

// renew pins Pebble's files as they are now.
func (p *pinnedTables) renew(t *tables) error {
	origin, err := t.iterate()
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closeIterators()
	p.origin, p.idle = origin, nil
	return nil
}

// read lends a cursor. If it fails, what the cursor found must not be used.
func (p *pinnedTables) read(use func(*cursor)) error {
	c, err := p.take()
	if err != nil {
		return err
	}
	use(c)
	if c.err != nil {
		_ = c.iterator.Close() // it would return the same error
		return classify(c.err)
	}
	return p.put(c)
}

func (c *cursor) get(key []byte) (value []byte) {
	if c.err != nil || c.inGap(key) {
		return nil
	}
	if kv.Permanent(key) {
		value, c.err = c.keys.get((*keyfile.Key)(key[1:]))
		return value
	}
	c.key = append(c.key[:1], key...)
	if c.iterator.SeekPrefixGE(c.key) {
		value = slices.Clone(c.iterator.Value())
	}
	c.err = c.iterator.Error()
	c.noteSeek(value == nil)
	return value
}

func (p *pinnedTables) take() (*cursor, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = p.idle[:last]
		return c, nil
	}
	iterator, err := p.origin.Clone(pebble.CloneOptions{})
	return &cursor{iterator: iterator, origin: p.origin, keys: p.keys, key: []byte{statePrefix}}, err
}

func (p *pinnedTables) put(c *cursor) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdleCursors || c.origin != p.origin {
		return c.iterator.Close()
	}
	p.idle = append(p.idle, c)
	return nil
}

func (p *pinnedTables) close() {
	p.closeIterators()
	p.keys.release()
}

// closeIterators has no error to report: an iterator returns only those that read has seen.
func (p *pinnedTables) closeIterators() {
	for _, c := range p.idle {
		_ = c.iterator.Close()
	}
	_ = p.origin.Close()
}
