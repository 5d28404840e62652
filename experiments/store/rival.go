//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/kv"
)

// eachBlock is the rival: unfinalized blocks are maps, and each final block is one synced Pebble
// batch with its record. It has the same filters, cache and way of reading as the store, and a
// memtable the size of a generation.
type eachBlock struct {
	db      *pebble.DB
	reader  *pebble.Iterator
	pending []map[string][]byte // the last is the block being made; nil deletes
}

func openEachBlock(dir string, disk vfs.FS) (design, error) {
	options := &pebble.Options{
		FS: disk, Logger: quiet{pebble.DefaultLogger}, CacheSize: 64 << 20, MemTableSize: 16 << 20,
		L0CompactionThreshold: 16, L0StopWritesThreshold: 64,
	}
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.TargetFileSizes[level], options.Levels[level].BlockSize = 4<<20, 8<<10
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	db, err := pebble.Open(dir, options)
	return &eachBlock{db: db}, err
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (e *eachBlock) begin() (kv.Store, error) {
	e.pending = append(e.pending, map[string][]byte{})
	var err error
	e.reader, err = e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	return e, err
}

func (e *eachBlock) Get(key []byte) []byte {
	for _, writes := range slices.Backward(e.pending) {
		if value, found := writes[string(key)]; found {
			return value
		}
	}
	if e.reader.SeekPrefixGE(key) {
		return slices.Clone(e.reader.Value())
	}
	return nil
}

func (e *eachBlock) Set(key, value []byte) { e.pending[len(e.pending)-1][string(key)] = value }

func (e *eachBlock) Delete(key []byte) { e.Set(key, nil) }

func (e *eachBlock) seal() error { return e.reader.Close() }

func (e *eachBlock) commit(record *ledgerv1.Block) error {
	batch := e.db.NewBatch()
	defer batch.Close()
	encoded, err := proto.Marshal(record)
	err = errors.Join(err, batch.Set(binary.BigEndian.AppendUint64([]byte{0}, record.GetHeight()), encoded, nil))
	for key, value := range e.pending[0] {
		switch {
		case err != nil:
			return err
		case value == nil:
			err = batch.Delete([]byte(key), nil)
		default:
			err = batch.Set([]byte(key), value, nil)
		}
	}
	e.pending = slices.Delete(e.pending, 0, 1)
	return errors.Join(err, batch.Commit(pebble.Sync))
}

func (e *eachBlock) close() error { return e.db.Close() }
