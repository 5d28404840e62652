package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/listen"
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
	runBytes  int64
	ofOneSize int
	// runs is replaced and never edited.
	runs atomic.Pointer[[]*run]
	// covered is a height up to which no gap counts.
	covered atomic.Uint64
	// editing is held to replace runs, and to add to any but the last.
	editing sync.Mutex
	// using is held for reading to use a run that Forget might close.
	using sync.RWMutex
}

// openHistory opens the runs, and finds the end of all but the last. Unless the log has been trimmed, the first
// run's files may have yet to be made.
func openHistory(dir directory, salt salt, runBytes int64, trimmed bool, pending *repairs) (*history, error) {
	list, err := dir.read(runsName)
	listed := !errors.Is(err, fs.ErrNotExist)
	if !listed {
		list = fmt.Appendf(nil, runsLine, 1, 0)
	} else if err != nil {
		return nil, err
	}
	extents, ok := parseRuns(string(list))
	if !ok {
		return nil, fmt.Errorf("%w: its %s file is unreadable", ErrCorrupt, runsName)
	}
	for _, e := range extents {
		for _, kind := range [...]string{historyName, offsetsName} {
			if err := dir.require(runFileName(kind, e.first)); err != nil && (listed || trimmed) {
				return nil, err
			}
		}
	}
	h := &history{writer: writer{dir: dir, salt: salt}, runBytes: runBytes}
	h.ofOneSize = min(max(1, listen.Descriptors()/descriptorsPerRun), runsOfOneSize)
	h.runs.Store(new([]*run))
	if err := h.openRuns(extents, pending); err != nil {
		return nil, errors.Join(err, h.close())
	}
	return h, nil
}

// extent is a line of the file runsName.
type extent struct{ first, last uint64 }

// parseRuns takes only what setRuns could have written, since the file has no checksum.
func parseRuns(list string) (extents []extent, ok bool) {
	var previous extent
	for line := range strings.Lines(list) {
		var e extent
		_, _ = fmt.Sscanf(line, runsLine, &e.first, &e.last) // the comparison refuses what this cannot read
		if line != fmt.Sprintf(runsLine, e.first, e.last) || e.first <= previous.last || e.last+1 < e.first {
			return nil, false
		}
		extents, previous = append(extents, e), e
	}
	return extents, previous.first == previous.last+1
}

func (h *history) openRuns(extents []extent, pending *repairs) error {
	for i, e := range extents {
		r, err := openRun(h.dir, h.salt, e.first)
		if err != nil {
			return err
		}
		h.runs.Store(new(append(h.all(), r)))
		if err := r.seek(e.last); err != nil {
			return err
		}
		// A gap may be only the list's, and the run still have those blocks.
		if i+1 < len(extents) && e.last+1 < extents[i+1].first {
			if err := r.extend(0, extents[i+1].first-1, pending); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *history) all() []*run { return *h.runs.Load() }

func (h *history) last() *run {
	runs := h.all()
	return runs[len(runs)-1]
}

// recover finds the end of the history, which is known to be synced up to one height. The log ends at the other.
func (h *history) recover(synced, logged uint64, pending *repairs) error {
	if err := h.last().seek(synced); err != nil {
		return err
	}
	if synced == logged && synced > 0 {
		// The last block is no old one, and with an empty log nothing else shows that the salt is right.
		if _, err := h.read(synced); err != nil {
			return err
		}
	}
	return h.last().extend(logged, math.MaxUint64, pending)
}

// full lets files grow with their number, so that a history of terabytes has only a few hundred.
func (h *history) full(r *run) bool {
	return r.end >= h.runBytes<<min(len(h.all())/h.ofOneSize, mostDoublings)
}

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

// insertAfter needs the editing lock. A run that comes after nil is the first.
func (h *history) insertAfter(before *run, first uint64) (*run, error) {
	if before != nil {
		if _, err := before.sync(); err != nil {
			return nil, err
		}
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

// setRuns needs the editing lock. It lists each run as far as that has been synced.
func (h *history) setRuns(runs []*run) error {
	var list []byte
	for i, r := range runs {
		last := r.synced.Load()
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
	r := h.runWith(height)
	if r == nil {
		return nil, ErrNoBlock
	}
	record, err := r.read(height)
	if err != nil {
		if mended := h.readMended(height); mended != nil {
			return mended, nil
		}
	}
	if errors.Is(err, ErrCorrupt) {
		r.damaged.Store(true)
	}
	return record, err
}

// IsIntact reports whether a block's bytes are as they were written, at a third of the cost of Block. If not, Block
// says why, or gives a copy that has replaced them.
func (s *Store) IsIntact(height uint64) bool {
	s.history.using.RLock()
	defer s.history.using.RUnlock()
	r := s.history.runWith(height)
	return r != nil && r.isIntact(height)
}

// runWith needs using, and may return nil.
func (h *history) runWith(height uint64) *run {
	for _, r := range slices.Backward(h.all()) {
		if r.first <= height && height <= r.height.Load() {
			return r
		}
	}
	return nil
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
