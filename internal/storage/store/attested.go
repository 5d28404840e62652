package store

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// CommitAttested is Commit of a record and then Attest of its finished form. It writes a large one only once: the
// history is synced first, and the log gets the writes alone. The directory then has a format that the second
// release cannot open.
func (s *Store) CommitAttested(record, finished *ledgerv1.Block) error {
	height, size := finished.GetHeight(), proto.Size(finished)
	if size < s.options.onceBytes || height != s.Attested()+1 {
		if err := s.Commit(record); err != nil {
			return err
		}
		return s.Attest(finished)
	}
	writes, err := s.readyLog(height)
	if err != nil {
		return err
	}
	if err := s.writeOnce(finished, writes, size); err != nil {
		return s.fail(fmt.Errorf("write block %d: %w", height, err))
	}
	s.checkpointIfDue()
	return nil
}

// writeOnce adds the record's offset last. After a crash, a record that has none and is not in the log is ignored.
func (s *Store) writeOnce(finished *ledgerv1.Block, writes *writes, recordBytes int) error {
	last, frameBytes, err := s.history.write(finished)
	if err != nil {
		return err
	}
	if err := last.syncFrames(); err != nil {
		return err
	}
	logged, err := s.logBlock(finished.GetHeight(), nil, writes)
	if err != nil {
		return err
	}
	if err := last.addOffset(frameBytes); err != nil {
		return err
	}
	// Whoever sees either height rise must find that the other has too.
	s.commitOldest(logged+recordBytes, func() { last.height.Add(1) })
	return nil
}
