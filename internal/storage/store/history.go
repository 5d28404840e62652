package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// runsName lists the runs, a line each. Until it exists there is one, from block 1.
	runsName = "runs"
	runsLine = "%d to %d\n"
)

// history keeps attested records, in runs. An import leaves a gap before its run, until Backfill has closed it.
//
// The last run is synced before log files are retired, and before a block is logged without its record.
// The others count as far as the file runsName says.
type history struct {
	// writer is for the last run.
	writer
	runBytes int64
	// runs is replaced and never edited.
	runs atomic.Pointer[[]*run]
	// covered is a height up to which no gap counts.
	covered atomic.Uint64
	// editing is held to replace runs, and to add to any but the last.
	editing sync.Mutex
	// using is held for reading to use a run that Forget might close.
	using sync.RWMutex
}

func openHistory(dir directory, salt salt, runBytes int64) (_ *history, err error) {
	list := fmt.Appendf(nil, runsLine, 1, 0)
	if _, err = dir.fs.Stat(dir.join(runsName)); err == nil {
		list, err = dir.readSynced(runsName)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	h := &history{writer: writer{dir: dir, salt: salt}, runBytes: runBytes}
	h.runs.Store(new([]*run))
	if err := h.openRuns(string(list)); err != nil {
		return nil, errors.Join(err, h.close())
	}
	return h, nil
}

func (h *history) openRuns(list string) error {
	unreadable := fmt.Errorf("%w: its %s file is unreadable", ErrCorrupt, runsName)
	var previous uint64
	for line := range strings.Lines(list) {
		var first, last uint64
		if _, err := fmt.Sscanf(line, runsLine, &first, &last); err != nil || first <= previous {
			return unreadable
		}
		r, err := openRun(h.dir, h.salt, first)
		if err != nil {
			return err
		}
		h.runs.Store(new(append(h.all(), r)))
		if err := r.seek(last); err != nil {
			return err
		}
		previous = last
	}
	if len(h.all()) == 0 {
		return unreadable
	}
	return h.removeForgotten()
}

func (h *history) all() []*run { return *h.runs.Load() }

func (h *history) last() *run {
	runs := h.all()
	return runs[len(runs)-1]
}

// recover finds the end of the history, which is known to be synced up to one height. The log ends at the other.
func (h *history) recover(synced, logged uint64) error {
	if err := h.last().seek(synced); err != nil {
		return err
	}
	return h.last().extend(logged)
}

// full lets files grow with their number, so that a history of terabytes has only a few hundred.
func (h *history) full(r *run) bool { return r.end >= h.runBytes<<(len(h.all())/runsOfOneSize) }

// append adds the next record to the last run.
func (h *history) append(record *ledgerv1.Block) error {
	last, frameBytes, err := h.write(record)
	if err != nil {
		return err
	}
	return last.advance(frameBytes)
}

// write puts the next record after the end of the last run, which the caller then advances.
func (h *history) write(record *ledgerv1.Block) (last *run, frameBytes int, err error) {
	if h.full(h.last()) {
		if err := h.begin(record.GetHeight()); err != nil {
			return nil, 0, err
		}
	}
	last = h.last()
	frameBytes, err = last.write(&h.writer, record)
	return last, frameBytes, err
}

// begin ends the last run where it is, and begins another, durably.
func (h *history) begin(first uint64) error {
	h.editing.Lock()
	defer h.editing.Unlock()
	_, err := h.insertAfter(h.last(), first)
	return err
}

// insertAfter needs the editing lock.
func (h *history) insertAfter(before *run, first uint64) (*run, error) {
	if _, err := before.sync(); err != nil {
		return nil, err
	}
	r, err := openRun(h.dir, h.salt, first)
	if err != nil {
		return nil, err
	}
	runs := slices.Insert(slices.Clone(h.all()), slices.Index(h.all(), before)+1, r)
	if err = h.dir.sync(); err == nil {
		err = h.setRuns(runs)
	}
	if err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

// setRuns needs the editing lock, and all runs but the last to be synced.
func (h *history) setRuns(runs []*run) error {
	var list []byte
	for i, r := range runs {
		last := r.height.Load()
		if i == len(runs)-1 {
			last = r.first - 1
		}
		list = fmt.Appendf(list, runsLine, r.first, last)
	}
	if err := h.dir.replace(runsName, list); err != nil {
		return err
	}
	h.runs.Store(&runs)
	return nil
}

func (h *history) read(height uint64) (*ledgerv1.Block, error) {
	h.using.RLock()
	defer h.using.RUnlock()
	for _, r := range slices.Backward(h.all()) {
		if r.first <= height && height <= r.height.Load() {
			return r.read(height)
		}
	}
	return nil, ErrNoBlock
}

// sync returns a height up to which the history is durable.
func (h *history) sync() (uint64, error) {
	h.using.RLock()
	defer h.using.RUnlock()
	return h.last().sync()
}

func (h *history) close() (err error) {
	for _, r := range h.all() {
		err = errors.Join(err, r.close())
	}
	return err
}
