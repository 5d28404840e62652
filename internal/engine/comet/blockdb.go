package comet

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	dbm "github.com/cometbft/cometbft-db"
)

// blockDB is CometBFT's database on Pebble. Nearly all its bytes are 64 KiB parts of blocks, which
// are written once and kept for good, so they go to blob files that compaction does not rewrite.
type blockDB struct {
	// CometBFT does not wait for its gossip goroutines, and they panic if a read fails. So once the
	// database is closed, mu keeps them out of it and every key reads as absent.
	mu     sync.RWMutex
	closed bool
	db     *pebble.DB
}

func openBlockDB(dir string, log *slog.Logger) (dbm.DB, error) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation, Logger: pebbleLogger{log}, MemTableSize: 16 << 20, MemTableStopWritesThreshold: 4,
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 4 << 10, MaxBlobReferenceDepth: 1 << 20, TargetGarbageRatio: 1}
	}
	for level := range options.Levels {
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	db, err := pebble.Open(dir, options)
	return &blockDB{db: db}, err
}

func (b *blockDB) Get(key []byte) ([]byte, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.closed {
		return nil, nil
	}
	value, closer, err := b.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func (b *blockDB) Has(key []byte) (bool, error) {
	value, err := b.Get(key)
	return value != nil, err
}

func (b *blockDB) use(work func() error) error {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.closed {
		return pebble.ErrClosed
	}
	return work()
}

func (b *blockDB) Set(key, value []byte) error {
	return b.use(func() error { return b.db.Set(key, value, pebble.NoSync) })
}

func (b *blockDB) SetSync(key, value []byte) error {
	return b.use(func() error { return b.db.Set(key, value, pebble.Sync) })
}

func (b *blockDB) Delete(key []byte) error {
	return b.use(func() error { return b.db.Delete(key, pebble.NoSync) })
}

func (b *blockDB) DeleteSync(key []byte) error {
	return b.use(func() error { return b.db.Delete(key, pebble.Sync) })
}

func (b *blockDB) Iterator(start, end []byte) (dbm.Iterator, error) {
	copied, err := b.copyRange(start, end)
	if err != nil {
		return nil, err
	}
	return copied.Iterator(start, end)
}

func (b *blockDB) ReverseIterator(start, end []byte) (dbm.Iterator, error) {
	copied, err := b.copyRange(start, end)
	if err != nil {
		return nil, err
	}
	return copied.ReverseIterator(start, end)
}

// copyRange serves the one scan that CometBFT makes: its pending evidence, which is almost always none.
func (b *blockDB) copyRange(start, end []byte) (*dbm.MemDB, error) {
	copied := dbm.NewMemDB()
	return copied, b.use(func() error {
		cursor, err := b.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return err
		}
		for cursor.First(); cursor.Valid() && err == nil; cursor.Next() {
			err = copied.Set(bytes.Clone(cursor.Key()), append([]byte{}, cursor.Value()...))
		}
		return errors.Join(err, cursor.Close())
	})
}

func (b *blockDB) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	return b.db.Close()
}

// These three are for CometBFT's command-line tools.

func (b *blockDB) Print() error              { return errors.ErrUnsupported }
func (b *blockDB) Compact(_, _ []byte) error { return errors.ErrUnsupported }
func (b *blockDB) Stats() map[string]string  { return nil }

func (b *blockDB) NewBatch() dbm.Batch { return &blockBatch{db: b} }

type blockBatch struct {
	db    *blockDB
	batch pebble.Batch
}

func (b *blockBatch) Set(key, value []byte) error { return b.batch.Set(key, value, nil) }
func (b *blockBatch) Delete(key []byte) error     { return b.batch.Delete(key, nil) }
func (b *blockBatch) Write() error                { return b.apply(pebble.NoSync) }
func (b *blockBatch) WriteSync() error            { return b.apply(pebble.Sync) }

// Close has nothing to give back: the batch is not from Pebble's pool.
func (b *blockBatch) Close() error { return nil }

func (b *blockBatch) apply(options *pebble.WriteOptions) error {
	return b.db.use(func() error { return b.db.db.Apply(&b.batch, options) })
}

type pebbleLogger struct{ log *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("CometBFT's database", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return. CometBFT turns the panic into a consensus failure, which stops the node.
func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
