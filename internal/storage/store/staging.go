package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"tidewater.example/ferry/internal/storage/store/keyfile"
	"tidewater.example/ferry/internal/wire/kv"
)

// staged writes keys, given in order, into files that apply then adds to the tables. It keeps its first error for that.
type staged struct {
	tables *tables
	paths  []string
	table  *sstable.Writer
	keys   *newKeyFile
	// stored is the last key as Pebble has it, and spare a buffer for the next.
	stored, spare []byte
	stretches     stretches
	sizes         [256]int
	err           error
}

func (t *tables) stage() *staged {
	s := &staged{tables: t, stored: []byte{statePrefix, 0}, spare: []byte{statePrefix}}
	s.stretches, s.err = findStretches(t.db)
	return s
}

func (s *staged) nextTable() {
	s.closeTable()
	if s.err != nil {
		return
	}
	t, name := s.tables, fmt.Sprintf("%d.sst", len(s.paths))
	file, err := t.staging.create(name)
	if s.err = err; err != nil {
		return
	}
	s.paths = append(s.paths, t.staging.join(name))
	s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		t.options.MakeWriterOptions(0, t.db.TableFormat()))
}

func (s *staged) closeTable() {
	if s.table != nil {
		s.err, s.table = errors.Join(s.err, s.table.Close()), nil
	}
}

// add takes a nil value for a deletion.
func (s *staged) add(key, value []byte) {
	switch {
	case s.err != nil:
	case kv.Permanent(key):
		s.addPermanent(key, value)
	case !s.moveTo(key, len(value)):
	case value == nil:
		s.err = s.table.Delete(s.stored)
	default:
		s.err = s.table.Set(s.stored, value)
	}
}

// deleteRange deletes two keys and all between them, apart from permanent ones.
func (s *staged) deleteRange(first, last []byte) {
	if s.err != nil || !s.moveTo(first, 0) {
		return
	}
	s.stored, s.spare = append(s.spare[:1], last...), s.stored
	s.stretches.between(s.spare, s.stored)
	s.err = s.table.DeleteRange(slices.Clone(s.spare), append(slices.Clone(s.stored), 0))
}

// moveTo reports whether a table is ready for a key, which it leaves in stored.
func (s *staged) moveTo(key []byte, valueBytes int) bool {
	last, kind := kindOf(s.stored[1:]), kindOf(key)
	s.sizes[kind] += len(key) + valueBytes
	s.stored, s.spare = append(s.spare[:1], key...), s.stored
	// In tables of its own, a kind whose keys rise overlaps nothing, and is never compacted.
	apart := s.stretches.between(s.spare, s.stored) || kind != last && (s.tables.large[kind] || s.tables.large[last])
	if apart || s.table == nil || s.table.Raw().EstimatedSize() >= tableBytes {
		s.nextTable()
	}
	return s.err == nil
}

func (s *staged) addPermanent(key, value []byte) {
	if s.keys == nil {
		last := s.tables.keys.counted().last
		s.keys, s.err = s.tables.keys.create(span{last, last + 1})
		if s.err != nil {
			return
		}
	}
	s.keys.Add((*keyfile.Key)(key[1:]), value)
}

// apply adds the keys and their mark to the tables, durably and all at once. With an import they replace all else.
func (s *staged) apply(m mark) error {
	t := s.tables
	var added *indexFile
	m.keyFiles = t.keys.counted()
	if m.imported != nil {
		m.keyFiles.after = m.keyFiles.last
	}
	if s.keys != nil && s.err == nil {
		added, s.err = s.keys.finish()
		m.keyFiles.last++
	}
	s.addMark(m)
	if s.err == nil && m.imported != nil {
		everything := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
		_, s.err = t.db.IngestAndExcise(context.Background(), s.paths, nil, nil, everything)
	} else if s.err == nil {
		s.err = t.db.Ingest(context.Background(), s.paths)
	}
	if s.err != nil {
		if added != nil {
			added.release()
		}
		return s.err
	}
	s.paths = nil
	for kind, size := range s.sizes {
		t.large[kind] = size >= tableBytes/4
	}
	t.keys.count(m.keyFiles, added)
	t.measure()
	return nil
}

// addMark ends the last table.
func (s *staged) addMark(m mark) {
	if s.table == nil || s.tables.large[kindOf(s.stored[1:])] || s.stretches.between(s.stored, []byte(markKey)) {
		s.nextTable()
	}
	if s.err == nil {
		s.err = s.table.Set([]byte(markKey), m.encode())
	}
	s.closeTable()
}

// abandon must come last, and frees the disk of what was not applied. Open deletes whatever it cannot.
func (s *staged) abandon() {
	s.closeTable()
	for _, path := range s.paths {
		_ = s.tables.staging.fs.Remove(path)
	}
	if s.keys != nil {
		s.keys.abandon()
	}
	s.paths, s.keys = nil, nil
}

func kindOf(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}
