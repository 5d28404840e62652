package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Another node's record of a block has another size, so it cannot take the place of a damaged one. It gets a file of
// its own in this directory, which is read when the run fails.
const mendedName = "mended"

func (h *history) mended() directory { return directory{h.dir.fs, h.dir.join(mendedName)} }

// Replace stands a sound record in for a damaged one, durably. It may run beside the ledger's own work, and a failure
// leaves the store as it was.
func (s *Store) Replace(record *ledgerv1.Block) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, frameHeaderBytes), record)
	if err != nil {
		return err
	}
	h := s.history
	h.salt.putHeader(frame, record.GetHeight(), 0, frame[frameHeaderBytes:])
	h.editing.Lock()
	defer h.editing.Unlock()
	if err = errors.Join(s.Err(), h.dir.require(formatName)); err == nil {
		err = h.mended().make()
	}
	if err == nil {
		err = h.mended().replace(numberedName("", record.GetHeight()), frame)
	}
	if err != nil {
		return fmt.Errorf("mend block %d: %w", record.GetHeight(), err)
	}
	return nil
}

// Mend reads the whole history, and replaces each damaged block for which sound does not return nil.
func (s *Store) Mend(ctx context.Context, sound func(height uint64) *ledgerv1.Block) error {
	for _, r := range s.history.all() {
		for height := r.first; height <= r.height.Load() && ctx.Err() == nil; height++ {
			if _, err := s.history.read(height); !errors.Is(err, ErrCorrupt) {
				continue
			}
			if record := sound(height); record != nil {
				if err := s.Replace(record); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

// readMended returns nil unless a sound record stands in for that height's.
func (h *history) readMended(height uint64) *ledgerv1.Block {
	frame, _ := h.mended().read(numberedName("", height)) // Whatever is wrong, the frame then fails its checksum.
	record := new(ledgerv1.Block)
	if body, _, ok := h.salt.body(frame, height); !ok || proto.Unmarshal(body, record) != nil {
		return nil
	}
	return record
}

func (h *history) removeMendedBefore(first uint64) error {
	heights, err := h.mended().numbered("")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, height := range heights {
		if height < first {
			err = errors.Join(err, h.dir.fs.Remove(h.mended().join(numberedName("", height))))
		}
	}
	return err
}
