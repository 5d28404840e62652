package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// runsName lists every run but the last, a line each. The file is absent until there are two.
	runsName = "runs"
	runsLine = "holds %d to %d, next from %d\n"
)

// history keeps every attested record. It is one run, and one more for each import, which leaves a gap
// behind it until Backfill has closed that.
//
// The last run is synced only before log files are retired, since the log holds the same records.
// The others count as far as the file runsName says.
type history struct {
	dir  directory
	salt salt
	// runs is replaced and never edited.
	runs atomic.Pointer[[]*run]
}

func openHistory(dir directory, salt salt) (_ *history, err error) {
	var text []byte
	if _, err = dir.fs.Stat(dir.join(runsName)); err == nil {
		text, err = dir.readSynced(runsName)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	h := &history{dir: dir, salt: salt}
	h.runs.Store(new([]*run))
	if err := h.openRuns(string(text)); err != nil {
		return nil, errors.Join(err, h.close())
	}
	return h, nil
}

func (h *history) openRuns(list string) error {
	if err := h.open(1); err != nil {
		return err
	}
	for line := range strings.Lines(list) {
		var first, last, next uint64
		if _, err := fmt.Sscanf(line, runsLine, &first, &last, &next); err != nil || first != h.last().first || last >= next {
			return fmt.Errorf("%w: its %s file is unreadable", ErrCorrupt, runsName)
		}
		if err := h.last().seek(last); err != nil {
			return err
		}
		if err := h.open(next); err != nil {
			return err
		}
	}
	return nil
}

func (h *history) open(first uint64) error {
	r, err := openRun(h.dir, h.salt, first)
	if err == nil {
		h.runs.Store(new(append(slices.Clip(h.all()), r)))
	}
	return err
}

func (h *history) all() []*run { return *h.runs.Load() }

func (h *history) last() *run {
	runs := h.all()
	return runs[len(runs)-1]
}

// recover finds the end of the history, which is known to be synced up to a height.
func (h *history) recover(synced uint64) error {
	if err := h.last().seek(synced); err != nil {
		return err
	}
	return h.last().extend()
}

// resume goes on from a later block, durably. What the history holds so far must be synced.
func (h *history) resume(record *ledgerv1.Block) error {
	next, err := openRun(h.dir, h.salt, record.GetHeight())
	if err != nil {
		return err
	}
	runs := append(slices.Clip(h.all()), next)
	if err = next.append(record); err == nil {
		_, err = next.sync()
	}
	if err := errors.Join(err, h.dir.sync()); err != nil {
		return errors.Join(err, next.close())
	}
	h.runs.Store(&runs)
	return h.writeRuns()
}

func (h *history) writeRuns() error {
	var text []byte
	runs := h.all()
	for i, r := range runs[:len(runs)-1] {
		text = fmt.Appendf(text, runsLine, r.first, r.height.Load(), runs[i+1].first)
	}
	return h.dir.replace(runsName, text)
}

// gap returns the first run that ends early, and the last height that it lacks.
func (h *history) gap() (short *run, last uint64) {
	runs := h.all()
	for i, r := range runs[:len(runs)-1] {
		if last := runs[i+1].first - 1; r.height.Load() < last {
			return r, last
		}
	}
	return nil, 0
}

func (h *history) read(height uint64) (*ledgerv1.Block, error) {
	for _, r := range slices.Backward(h.all()) {
		if r.first <= height && height <= r.height.Load() {
			return r.read(height)
		}
	}
	return nil, ErrNoBlock
}

// sync returns a height up to which the last run is durable.
func (h *history) sync() (uint64, error) { return h.last().sync() }

func (h *history) close() (err error) {
	for _, r := range h.all() {
		err = errors.Join(err, r.close())
	}
	return err
}

// Gap returns the first heights that an import has left out of the history, if there are any.
func (s *Store) Gap() (first, last uint64, found bool) {
	short, last := s.history.gap()
	if short == nil {
		return 0, 0, false
	}
	return short.height.Load() + 1, last, true
}

// Backfill adds attested records from the start of the gap, and syncs them. One goroutine at a time may call
// it, beside the ledger's own work but not beside an import.
func (s *Store) Backfill(records []*ledgerv1.Block) error {
	if err := s.Err(); err != nil {
		return err
	}
	short, last := s.history.gap()
	if short == nil {
		return errors.New("backfill: the history has no gap")
	}
	for _, record := range records {
		if height, next := record.GetHeight(), short.height.Load()+1; height != next || height > last {
			return fmt.Errorf("backfill block %d: the history lacks blocks %d to %d", height, next, last)
		}
		if err := short.append(record); err != nil {
			return s.fail(fmt.Errorf("record block %d: %w", record.GetHeight(), err))
		}
	}
	_, err := short.sync()
	if err == nil {
		err = s.history.writeRuns()
	}
	if err != nil {
		return s.fail(fmt.Errorf("sync the history: %w", err))
	}
	return nil
}
