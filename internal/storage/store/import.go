package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Import replaces the state with that of a later block. Until Install it changes nothing that Open
// would find. From BeginImport to its end the store takes no block, though it may be read.
type Import struct {
	store  *Store
	mark   mark
	staged *staged
	last   []byte
	// later are the amendments to the keys after last.
	later []write
	ended endedGroup
}

// BeginImport takes the attested record of the block whose state is to come, which is not the first.
func (s *Store) BeginImport(record *ledgerv1.Block) (*Import, error) {
	<-s.checkpointing
	if err := s.Err(); err != nil {
		return nil, err
	}
	if record.GetHeight() <= max(1, s.Height()) || len(s.pending) > 0 {
		return nil, fmt.Errorf("import block %d: the store is at %d, and %d are sealed", record.GetHeight(), s.Height(),
			len(s.pending))
	}
	attested, err := s.history.sync()
	if err != nil {
		return nil, s.fail(fmt.Errorf("sync the history: %w", err))
	}
	encoded, err := proto.Marshal(record)
	if err != nil {
		return nil, err
	}
	m := mark{height: record.GetHeight(), whole: record.GetHeight(), attested: attested, imported: encoded}
	return &Import{store: s, mark: m, staged: s.tables.stage()}, nil
}

// Amend comes before the first chunk. The amendments must end with the import's block, and the chunks may then be from
// the state before any of their blocks.
func (i *Import) Amend(a *Amendments) { i.later = a.sorted() }

// Add takes the next chunk of an Export.
func (i *Import) Add(chunk []byte) error {
	for len(chunk) > 0 {
		key, value, rest, ok := cutWrite(chunk)
		if !ok || value == nil || !fits(key, value) || i.last != nil && bytes.Compare(key, i.last) <= 0 {
			return errors.New("a chunk of state is malformed or out of order")
		}
		for len(i.later) > 0 && bytes.Compare(i.later[0].key, key) < 0 {
			i.put(i.later[0])
			i.later = i.later[1:]
		}
		if len(i.later) == 0 || !bytes.Equal(i.later[0].key, key) {
			i.put(write{key, value})
		}
		i.last, chunk = key, rest
	}
	if i.staged.err != nil {
		return i.store.fail(fmt.Errorf("import block %d: %w", i.mark.height, i.staged.err))
	}
	return nil
}

func (i *Import) put(w write) {
	if !i.ended.takes(w.key, w.value) && w.value != nil {
		i.staged.add(w.key, w.value)
	}
}

// Install makes the imported state the store's, durably and all at once.
func (i *Import) Install() error {
	s, height := i.store, i.mark.height
	for _, w := range i.later {
		i.put(w)
	}
	s.pinning.Lock()
	defer s.pinning.Unlock()
	err := i.staged.apply(i.mark)
	if err == nil {
		err = s.finishInstall(i.mark)
	}
	if err == nil {
		s.nextMemo = nil
		err = s.beginEpoch(newGeneration(height), height)
	}
	if err != nil {
		return s.fail(fmt.Errorf("import block %d: %w", height, err))
	}
	s.unsaved, s.overdue = false, false
	s.tablesChanged()
	return nil
}

// Abandon frees the disk of an import that was not installed. It may be deferred.
func (i *Import) Abandon() { i.staged.abandon() }

// installing reports whether the tables are those of an import, and the log is still that from before it.
func (s *Store) installing(m mark) bool {
	return m.imported != nil && len(s.log.firsts) > 0 && s.log.trimmed() < m.height
}

// finishInstall brings the history and the log up to an import. Open calls it too, so a crash may come between
// any two of its steps.
func (s *Store) finishInstall(m mark) error {
	height, record := m.height, new(ledgerv1.Block)
	if err := proto.Unmarshal(m.imported, record); err != nil {
		return fmt.Errorf("%w: the last import: %w", ErrCorrupt, err)
	}
	if !slices.ContainsFunc(s.log.firsts, func(first uint64) bool { return first > height }) {
		if err := s.history.skip(m.attested, record); err != nil {
			return err
		}
		if err := s.log.start(height + 1); err != nil {
			return err
		}
	}
	return s.log.trim(height, func([]keptFile) int { return 0 }, height)
}

// skip ends the history at a height up to which it is synced, and goes on from a later record, durably.
func (h *history) skip(synced uint64, record *ledgerv1.Block) error {
	if before := h.last(); before.first < record.GetHeight() {
		if err := before.seek(synced); err != nil {
			return err
		}
		if err := h.begin(record.GetHeight()); err != nil {
			return err
		}
	}
	if err := h.append(record); err != nil {
		return err
	}
	_, err := h.sync()
	return err
}
