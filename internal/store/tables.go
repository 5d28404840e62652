package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tablesName  = "state"
	stagingName = "staging"

	// In Pebble, heightKey holds the last checkpoint's height, and installKey what the last import
	// needs to finish. They sort before the ledger's keys, which follow statePrefix.
	heightKey   = "h"
	installKey  = "i"
	statePrefix = 's'
)

// tables is the checkpointed state, in Pebble. It is written only by ingesting sorted tables, so it
// needs no log or memtable of its own.
type tables struct {
	db      *pebble.DB
	options *pebble.Options
	staging directory
	// large marks the kinds of key, told by their first byte, that the last checkpoint had many of.
	large [256]bool
}

func openTables(dir directory, logger *slog.Logger, fail func(error) error) (*tables, error) {
	staging := directory{dir.fs, dir.join(stagingName)}
	if err := dir.fs.RemoveAll(staging.path); err != nil {
		return nil, err
	}
	if err := staging.make(); err != nil {
		return nil, err
	}
	options := &pebble.Options{
		FS:                    manifestFirst{dir.fs},
		FormatMajorVersion:    pebble.FormatVirtualSSTables,
		Logger:                pebbleLogger{logger},
		DisableWAL:            true,
		MemTableSize:          256 << 10,
		CacheSize:             tableCacheBytes,
		L0CompactionThreshold: levelZeroThreshold,
		L0StopWritesThreshold: 64,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = fail(fmt.Errorf("compact the state: %w", err)) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = fail(fmt.Errorf("%w: %w", ErrCorrupt, info.Details)) },
		},
	}
	options.Experimental.FileCacheShards = 1
	// The default scheduler wakes ten times a second to see if its limit has changed, and ours is fixed.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Reads of absent keys would otherwise set off compactions that spare them nothing.
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.TargetFileSizes[level] = tableBytes
		options.Levels[level].BlockSize = tableBlockBytes
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	options.EnsureDefaults()
	db, err := pebble.Open(dir.join(tablesName), options)
	if err != nil {
		return nil, classify(err)
	}
	return &tables{db: db, options: options, staging: staging}, nil
}

// manifestFirst syncs the directory after Pebble creates a manifest. Pebble itself syncs it only after
// also creating the marker that names the manifest, so a power cut could keep the marker alone.
type manifestFirst struct{ vfs.FS }

func (m manifestFirst) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(m.PathBase(path), "MANIFEST-") {
		return file, err
	}
	if err := (directory{m.FS, m.PathDir(path)}).sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// own reads one of the store's own keys, or nil.
func (t *tables) own(key string) ([]byte, error) {
	value, closer, err := t.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classify(err)
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

// height returns the height of the last checkpoint, and one by which the log has every key that it left out.
func (t *tables) height() (checkpoint, whole uint64, err error) {
	value, err := t.own(heightKey)
	switch len(value) {
	case 0:
		return 0, 0, err
	case 8: // format 1 does not say
		return binary.BigEndian.Uint64(value), math.MaxUint64, nil
	}
	return binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:]), nil
}

// ingest adds sorted writes and their height, durably and all at once.
func (t *tables) ingest(height, whole uint64, writes iter.Seq2[[]byte, []byte]) error {
	staged := t.stage(height, whole)
	for key, value := range writes {
		staged.add(key, value)
	}
	paths, err := staged.finish()
	if err != nil {
		return err
	}
	return t.db.Ingest(context.Background(), paths)
}

// pinnedTables reads the tables as they were at one moment.
//
// It seeks with long-lived iterators because DB.Get sets up each level afresh for every key, and
// skips the bloom filters of the last level, where most keys are. Every new call looks up a key
// that is absent.
type pinnedTables struct {
	mu     sync.Mutex
	origin *pebble.Iterator
	idle   []*cursor
}

type cursor struct {
	iterator *pebble.Iterator
	key      []byte
	err      error
}

func (t *tables) pin() (*pinnedTables, error) {
	origin, err := t.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	return &pinnedTables{origin: origin}, err
}

// read lends a cursor. If it fails, what the cursor found must not be used.
func (p *pinnedTables) read(use func(*cursor)) error {
	c, err := p.take()
	if err != nil {
		return err
	}
	if use(c); c.err != nil {
		_ = c.iterator.Close() // it would return the same error
		return classify(c.err)
	}
	return p.put(c)
}

func (c *cursor) get(key []byte) (value []byte) {
	if c.err != nil {
		return nil
	}
	c.key = append(c.key[:1], key...)
	if c.iterator.SeekPrefixGE(c.key) {
		value = slices.Clone(c.iterator.Value())
	}
	c.err = c.iterator.Error()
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
	return &cursor{iterator: iterator, key: []byte{statePrefix}}, err
}

func (p *pinnedTables) put(c *cursor) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdleCursors {
		return c.iterator.Close()
	}
	p.idle = append(p.idle, c)
	return nil
}

// close has no error to report: an iterator returns only those that read has seen.
func (p *pinnedTables) close() {
	for _, c := range p.idle {
		_ = c.iterator.Close()
	}
	_ = p.origin.Close()
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it when it cannot write its manifest; the log still holds
// every block that the manifest lacks.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.logger.Error("stopping: the state cannot be written; no finalized block is lost", "cause", fmt.Sprintf(format, args...))
	os.Exit(1)
}
