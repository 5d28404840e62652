package store

import (
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// writtenAhead is a block that is in the log and has not been committed.
type writtenAhead struct {
	record *ledgerv1.Block
	bytes  int
}

// Prepare does the part of the next commit that takes most CPU, and needs no record. It writes nothing.
// It is for the goroutine that commits, and a block must be sealed.
func (s *Store) Prepare() {
	s.mu.Lock()
	oldest, height := s.pending[0], s.height+1
	s.mu.Unlock()
	s.log.prepare(height, &oldest.writes)
}

// WriteAhead does the writing and syncing of the next Commit ahead of time, if that gets the same record,
// unchanged. The block can still be discarded, though not during the call. After a crash it may count as
// committed, even if it was discarded, so long as no other has been committed in its place.
func (s *Store) WriteAhead(record *ledgerv1.Block) error {
	if s.ahead.record == record {
		return s.Err()
	}
	height := record.GetHeight()
	writes, err := s.readyLog(height)
	if err != nil {
		return err
	}
	logged, err := s.logBlock(height, record, writes)
	if err != nil {
		return s.fail(fmt.Errorf("write block %d: %w", height, err))
	}
	s.ahead = writtenAhead{record, logged}
	return nil
}

// logBlock returns once a restart would find the block, and gives its weight.
func (s *Store) logBlock(height uint64, record *ledgerv1.Block, writes *writes) (int, error) {
	weight, err := s.log.append(height, record, writes)
	if err != nil {
		return 0, err
	}
	return weight, s.CheckPresent()
}

// readyLog prepares the log for the oldest unfinalized block, which must have this height, and returns its writes.
func (s *Store) readyLog(height uint64) (*writes, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	pending, next := s.pending, s.height+1
	s.mu.Unlock()
	if len(pending) == 0 || height != next {
		return nil, fmt.Errorf("commit block %d: block %d is next, and %d are sealed", height, next, len(pending))
	}
	var err error
	if s.ahead.record == nil {
		err = s.rotateIfFull()
	}
	if err == nil && (s.ahead.record != nil || s.log.file == nil) {
		err = s.log.start(next) // cuts off the block that was discarded or torn
	}
	if err != nil {
		return nil, s.fail(fmt.Errorf("start a new log at block %d: %w", next, err))
	}
	return &pending[0].writes, nil
}
