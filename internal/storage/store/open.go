package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Open creates or recovers the store in a directory, and keeps other processes out of it. It changes no data that it
// refuses, and gives up no block of the log before the next Commit, so an engine too may refuse the data harmlessly.
func Open(path string, options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.GenerationBytes = cmp.Or(options.GenerationBytes, defaultGenerationBytes)
	options.onceBytes = cmp.Or(options.onceBytes, onceBytes)
	options.hugeBytes = cmp.Or(options.hugeBytes, hugeBytes)
	options.journalBytes = cmp.Or(options.journalBytes, journalBytes)
	options.siblingLogBytes = cmp.Or(options.siblingLogBytes, siblingLogBytes)
	dir := directory{options.FS, path}
	if err := dir.make(); err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	lock, err := dir.fs.Lock(dir.join(lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another process using it?): %w", path, err)
	}
	journal := &journal{writer: writer{dir: dir}}
	s := &Store{
		options:       options,
		lock:          lock,
		log:           &blockLog{writer: writer{dir: dir}, journal: journal},
		journal:       journal,
		sweeper:       sweeper{closing: make(chan struct{})},
		spare:         new(workspace),
		checkpointing: make(chan struct{}),
		failed:        make(chan struct{}),
	}
	close(s.checkpointing)
	s.drawTarget()
	if err := s.recover(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), s.Close())
	}
	s.sweeper.wanted = true
	return s, nil
}

func (s *Store) recover(dir directory) error {
	version, salt, err := dir.format()
	if err != nil {
		return err
	}
	s.log.salt, s.journal.salt = salt, salt
	pending := &repairs{dir: dir}
	m, blocks, err := s.check(dir, pending)
	if err != nil {
		return err
	}

	if version < plainFormat {
		if err := dir.setFormat(plainFormat, salt); err != nil {
			return err
		}
	}
	if err := pending.apply(); err != nil {
		return err
	}
	if err := s.tables.openForWriting(); err != nil {
		return err
	}
	if err := s.history.removeForgotten(); err != nil {
		return err
	}
	if len(s.log.firsts) == 0 {
		if err := s.log.start(1); err != nil {
			return err
		}
	}
	return s.replay(m, blocks)
}

// check reads all that a start depends on. It returns the last checkpoint's mark, and the blocks after it.
func (s *Store) check(dir directory, pending *repairs) (m mark, blocks []loggedBlock, err error) {
	if s.log.firsts, err = dir.numbered(logPrefix); err != nil {
		return m, nil, err
	}
	s.history, err = openHistory(dir, s.log.salt, cmp.Or(s.options.runBytes, runBytes), s.log.trimmed() > 0, pending)
	if err != nil {
		return m, nil, err
	}
	if s.tables, m, err = openTables(dir, s.log.salt, s.options.Logger, s.fail, pending); err != nil {
		return m, nil, err
	}
	if s.installing(m) {
		// The import has replaced all that the log holds, so that is no longer worth checking.
		if err := pending.apply(); err != nil {
			return m, nil, err
		}
		if err := s.finishInstall(m); err != nil {
			return m, nil, err
		}
	}
	if blocks, err = s.log.read(pending); err != nil {
		return m, nil, err
	}

	// Log files are deleted only behind both Pebble and the synced history.
	trimmed := s.log.trimmed()
	s.height = trimmed + uint64(len(blocks))
	if m.height < trimmed || m.height > s.height {
		return m, nil, fmt.Errorf("%w: the state is at block %d, but the log runs from after %d to %d", ErrCorrupt,
			m.height, trimmed, s.height)
	}
	if err := s.history.recover(trimmed, s.height, pending); err != nil {
		return m, nil, err
	}
	if s.Attested() > s.height {
		return m, nil, fmt.Errorf("%w: block %d was attested, but the log ends at %d", ErrCorrupt, s.Attested(),
			s.height)
	}
	if err := s.journal.recover(s.height, pending); err != nil {
		return m, nil, err
	}
	for i := m.height - trimmed; i < uint64(len(blocks)); i++ {
		if err := s.log.complete(&blocks[i]); err != nil {
			return m, nil, err
		}
	}
	s.found = s.height
	s.unattested, err = recordsOf(blocks[s.Attested()-trimmed:])
	return m, blocks[m.height-trimmed:], err
}

func recordsOf(blocks []loggedBlock) (records []*ledgerv1.Block, err error) {
	for _, block := range blocks {
		if len(block.record) == 0 {
			return nil, fmt.Errorf("%w: block %d in the history is damaged or missing", ErrCorrupt, block.height)
		}
		record := new(ledgerv1.Block)
		if err := proto.Unmarshal(block.record, record); err != nil {
			return nil, fmt.Errorf("%w: block %d: %w", ErrCorrupt, block.height, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// replay makes one generation of the blocks since a checkpoint.
func (s *Store) replay(m mark, blocks []loggedBlock) error {
	if err := s.beginEpoch(newGeneration(m.height), s.height); err != nil {
		return err
	}
	s.epoch.earliest = min(m.whole, s.height)
	for _, block := range blocks {
		s.epoch.memory.add(readLayer(block.writes), len(block.record)+len(block.writes))
	}
	s.epoch.blocks, s.overdue = s.epoch.memory.blocks, s.fullness() >= 1
	return nil
}
