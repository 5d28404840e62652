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

// Open creates or recovers the store in a directory, and keeps other processes out of it.
func Open(path string, options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.GenerationBytes = cmp.Or(options.GenerationBytes, defaultGenerationBytes)
	options.onceBytes = cmp.Or(options.onceBytes, onceBytes)
	dir := directory{options.FS, path}
	if err := dir.make(); err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	lock, err := dir.fs.Lock(dir.join(lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another process using it?): %w", path, err)
	}
	s := &Store{
		options:       options,
		lock:          lock,
		log:           &blockLog{writer: writer{dir: dir}},
		spare:         new(workspace),
		checkpointing: make(chan struct{}),
		failed:        make(chan struct{}),
	}
	close(s.checkpointing)
	s.drawTarget()
	if err := s.recover(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), s.Close())
	}
	return s, nil
}

func (s *Store) recover(dir directory) (err error) {
	if s.log.salt, err = dir.format(); err != nil {
		return err
	}
	if s.history, err = openHistory(dir, s.log.salt, cmp.Or(s.options.runBytes, runBytes)); err != nil {
		return err
	}
	var m mark
	if s.tables, m, err = openTables(dir, s.log.salt, s.options.Logger, s.fail); err != nil {
		return err
	}
	if err := s.finishInstall(m); err != nil {
		return err
	}
	checkpoint := m.height
	firsts, err := s.log.dir.numbered(logPrefix)
	if err != nil {
		return err
	}
	blocks, err := s.log.read(firsts)
	if err != nil {
		return err
	}

	// Log files are deleted only behind both Pebble and the synced history.
	var trimmed uint64
	if len(firsts) > 0 {
		trimmed = firsts[0] - 1
	}
	s.height = trimmed + uint64(len(blocks))
	if checkpoint < trimmed || checkpoint > s.height {
		return fmt.Errorf("%w: the state is at block %d, but the log runs from after %d to %d", ErrCorrupt, checkpoint,
			trimmed, s.height)
	}
	if err := s.history.recover(trimmed, s.height); err != nil {
		return err
	}
	if s.Attested() > s.height {
		return fmt.Errorf("%w: block %d was attested, but the log ends at %d", ErrCorrupt, s.Attested(), s.height)
	}

	if err := s.beginEpoch(newGeneration(checkpoint), s.height); err != nil {
		return err
	}
	s.epoch.earliest = min(m.whole, s.height)
	for _, block := range blocks[checkpoint-trimmed:] {
		s.epoch.memory.add(readLayer(block.writes), len(block.record)+len(block.writes))
	}
	for _, block := range blocks[s.Attested()-trimmed:] {
		if len(block.record) == 0 {
			return fmt.Errorf("%w: block %d in the history is damaged or missing", ErrCorrupt, block.height)
		}
		record := new(ledgerv1.Block)
		if err := proto.Unmarshal(block.record, record); err != nil {
			return fmt.Errorf("%w: block %d: %w", ErrCorrupt, block.height, err)
		}
		s.unattested = append(s.unattested, record)
	}
	if err := s.tables.keys.removeLeftovers(); err != nil {
		return err
	}
	return s.log.start(s.height + 1)
}
