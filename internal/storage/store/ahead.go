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

// WriteAhead does the writing and syncing of the next Commit ahead of time, if that gets the same record,
// unchanged. The block can still be discarded, though not during the call. After a crash it may count as
// committed, even if it was discarded, so long as no other has been committed in its place.
func (s *Store) WriteAhead(record *ledgerv1.Block) error {
	if err := s.Err(); err != nil || s.ahead.record == record {
		return err
	}
	s.mu.Lock()
	pending, next := s.pending, s.height+1
	s.mu.Unlock()
	if len(pending) == 0 || record.GetHeight() != next {
		return fmt.Errorf("commit block %d: block %d is next, and %d are sealed", record.GetHeight(), next,
			len(pending))
	}
	var err error
	if s.ahead.record != nil {
		err = s.log.start(next) // cuts off the block that was discarded
	} else {
		err = s.rotateIfFull()
	}
	if err != nil {
		return s.fail(fmt.Errorf("start a new log at block %d: %w", next, err))
	}
	logged, err := s.log.append(record, pending[0].writes.parts())
	if err != nil {
		return s.fail(fmt.Errorf("write block %d: %w", next, err))
	}
	s.ahead = writtenAhead{record, logged}
	return nil
}
