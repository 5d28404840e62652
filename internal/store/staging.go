package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// staged writes keys, given in order, into table files for Pebble to ingest. Its first error is kept for finish.
type staged struct {
	tables *tables
	paths  []string
	table  *sstable.Writer
	stored []byte
	sizes  [256]int
	err    error
}

// stage begins the tables of the state at a height, with the two heights of tables.height.
func (t *tables) stage(height, whole uint64) *staged {
	s := &staged{tables: t, stored: []byte{statePrefix, 0}}
	s.nextTable()
	s.setOwn(heightKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), whole))
	return s
}

func (s *staged) nextTable() {
	if s.closeTable(); s.err != nil {
		return
	}
	t, name := s.tables, fmt.Sprintf("%d.sst", len(s.paths))
	file, err := t.staging.create(name)
	if s.err = err; err != nil {
		return
	}
	s.paths = append(s.paths, t.staging.join(name))
	s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.options.MakeWriterOptions(0, t.db.TableFormat()))
}

func (s *staged) closeTable() {
	if s.table != nil {
		s.err, s.table = errors.Join(s.err, s.table.Close()), nil
	}
}

func (s *staged) setOwn(key string, value []byte) {
	if s.err == nil {
		s.err = s.table.Set([]byte(key), value)
	}
}

// add takes a nil value for a deletion.
func (s *staged) add(key, value []byte) {
	if s.err != nil {
		return
	}
	last, kind := kindOf(s.stored[1:]), kindOf(key)
	s.sizes[kind] += len(key) + len(value)
	// In tables of its own, a kind whose keys rise overlaps nothing, and is never compacted.
	if s.table.Raw().EstimatedSize() >= tableBytes || kind != last && (s.tables.large[kind] || s.tables.large[last]) {
		if s.nextTable(); s.err != nil {
			return
		}
	}
	if s.stored = append(s.stored[:1], key...); value == nil {
		s.err = s.table.Delete(s.stored)
	} else {
		s.err = s.table.Set(s.stored, value)
	}
}

// finish returns the files, which are synced.
func (s *staged) finish() ([]string, error) {
	s.closeTable()
	for kind, size := range s.sizes {
		s.tables.large[kind] = size >= tableBytes/4
	}
	return s.paths, s.err
}

func kindOf(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}
