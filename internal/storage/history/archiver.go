package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"time"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// A node's turn to write a span lasts a quarter of the span's own time, within these bounds.
	shortestTurn = time.Second
	longestTurn  = time.Minute
	// ownKeysRules is the first version of the rules under which every node can open a span that has its own key.
	ownKeysRules = 3
)

var (
	// errWait means that the span is another node's to write, for now.
	errWait = errors.New("no node has archived them yet")
	// errFalse means that the archive has something else than the ledger's blocks.
	errFalse = errors.New("the archive has another")
)

// archiver moves whole spans to the archive. One node writes each, and every node reads it back and
// compares it with its own blocks before it pins the manifest.
type archiver struct {
	*History
	// attempts are for the next span, and for one that the archive has lost.
	attempts map[uint64]*attempt
	// wrote is set if this node wrote the last span. It then works off a backlog without waiting for others.
	wrote bool
	// unreachable is why a span of this run could not be stored. The later ones do not wait for the archive again.
	unreachable error
	// gathered says that the node has sought the proofs in the blocks which it never had.
	gathered  bool
	forgotten uint64
	// confirmed counts the spans that confirmCovered has tried, and unconfirmed has those that failed.
	confirmed   uint64
	unconfirmed []uint64
	// accounted counts the spans that a node which deletes nothing has, or cannot fetch from its siblings.
	accounted uint64
	// again wakes the archiver while it waits for others, since there may be no further block to do so.
	again *time.Timer
}

// attempt is how far the node has come with one span.
type attempt struct {
	// due is when this node's turn comes.
	due time.Time
	// rejected has the digests of false manifests, so that each is read once.
	rejected map[[sha256.Size]byte]bool
	writer   *archive.Writer
	note     *note
}

func newArchiver(h *History) *archiver {
	again := time.AfterFunc(time.Hour, func() { wake.Raise(h.indexedMore) })
	again.Stop()
	return &archiver{History: h, attempts: map[uint64]*attempt{}, again: again}
}

// run archives every span that is ready, and frees the disk behind them.
func (a *archiver) run(ctx context.Context) error {
	var failure error
	before := a.archived.Load()
	a.unreachable = nil
	for lastOf(a.archived.Load()) <= a.latest.Load().GetHeight() {
		span := a.archived.Load()
		if err := a.secure(ctx, span); err != nil {
			failure = spanError(span, err)
			break
		}
		a.archived.Store(span + 1)
		if a.gathered && a.lostFrom.Load() == 0 {
			_ = a.free(ctx) // A backlog leaves the disk as it goes. A failure shows below.
		}
	}
	if a.archived.Load() > before {
		_ = a.pins.flush() // The table logs its own failure, and nothing is freed before a sync.
	}
	wake.Raise(a.pinnedMore)
	return errors.Join(a.unlessWaiting(failure), a.unlessWaiting(a.free(ctx)), a.unlessWaiting(a.confirmCovered(ctx)))
}

func (a *archiver) unlessWaiting(err error) error {
	if !errors.Is(err, errWait) {
		return err
	}
	a.again.Reset(shortestTurn / 4)
	return nil
}

func spanError(span uint64, err error) error {
	return fmt.Errorf("blocks %d to %d: %w", firstOf(span), lastOf(span), err)
}

// secure pins a true manifest of a span. The other nodes' word does if this one lacks the blocks, or cannot reach
// the archive, so that a node which returns waits for no archive. A span that is lost is left unpinned, for tend.
func (a *archiver) secure(ctx context.Context, span uint64) error {
	var unreachable error
	if a.holdsWhole(span) {
		if unreachable = a.unreachable; unreachable == nil {
			unreachable = a.store(ctx, span)
		}
		if unreachable == nil || errors.Is(unreachable, errWait) {
			return unreachable
		} else if !lacks(unreachable) && !isUntrue(unreachable) {
			a.unreachable = unreachable
		}
	}
	manifest, err := a.vouched(ctx, span, unreachable == nil)
	lost := unreachable == nil && archive.IsLoss(err)
	if err != nil && !lost {
		return cmp.Or(unreachable, err)
	}
	a.gathered = a.gathered && unreachable != nil
	delete(a.attempts, span)
	if lost {
		return nil
	}
	defer wake.Raise(a.published)
	return a.pins.pin(span, manifest)
}

// store finds a span in the archive, or writes it there, and pins it. The node must have its blocks.
func (a *archiver) store(ctx context.Context, span uint64) error {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	if a.attempts[span] == nil {
		a.attempts[span] = &attempt{rejected: map[[sha256.Size]byte]bool{}}
	}
	try := a.attempts[span]
	manifest, err := a.find(ctx, span, try)
	absent := errors.Is(err, archive.ErrMissing)
	if absent {
		manifest, err = a.writeInTurn(ctx, span, try)
	}
	if err != nil {
		return err
	}
	a.wrote = absent
	delete(a.attempts, span)
	return a.pins.pin(span, manifest)
}

// publishPin makes sure that the archive has the manifest that the node now reads a span by.
func (h *History) publishPin(ctx context.Context, span uint64) error {
	h.publishing.Lock()
	defer h.publishing.Unlock()
	manifest, err := h.pins.pinned(span)
	if err != nil {
		return err
	}
	return h.archive.Publish(ctx, manifest)
}

// find returns the first true manifest of a span, or ErrMissing.
func (a *archiver) find(ctx context.Context, span uint64, try *attempt) (archive.Manifest, error) {
	for manifest, err := range a.candidates(ctx, span) {
		if errors.Is(err, archive.ErrUnderSecret) {
			continue // The siblings' pins bring its key.
		}
		digest := sha256.Sum256(manifest.Encode())
		if err == nil && !try.rejected[digest] {
			if err = a.check(ctx, span, manifest); err == nil {
				return manifest, nil
			}
		}
		if err != nil && !isUntrue(err) {
			return manifest, err
		}
		if !try.rejected[digest] {
			try.rejected[digest] = true
			a.logger.Warn("the archive has a wrong copy of some blocks, so a node writes another",
				"reason", spanError(span, err))
		}
	}
	return archive.Manifest{}, archive.ErrMissing
}

// candidates yields the archive's manifests. If it had any, the siblings' pins follow, since theirs may have been
// overwritten.
func (a *archiver) candidates(ctx context.Context, span uint64) iter.Seq2[archive.Manifest, error] {
	return func(yield func(archive.Manifest, error) bool) {
		untouched := true
		for manifest, err := range a.archive.Manifests(ctx, firstOf(span), lastOf(span)) {
			untouched = false
			if !yield(manifest, err) {
				return
			}
		}
		if untouched {
			return
		}
		for pin := range a.siblingsPins(ctx, span) {
			if !yield(pin, nil) {
				return
			}
		}
	}
}

func isUntrue(err error) bool { return archive.IsLoss(err) || errors.Is(err, errFalse) }

func (a *archiver) writeInTurn(ctx context.Context, span uint64, try *attempt) (none archive.Manifest, err error) {
	if err := a.awaitTurn(span, try); err != nil {
		return none, err
	}
	if try.writer == nil {
		if a.config.Rules != nil && a.config.Rules() >= ownKeysRules {
			a.archive.RetireSecret()
		}
		try.writer, try.note = a.archive.Begin(firstOf(span)), newNote()
	}
	for try.writer.Next() <= lastOf(span) {
		block, err := a.ownBlock(ctx, try.writer.Next())
		if err == nil {
			err = try.writer.Add(ctx, block)
		}
		if err == nil {
			err = try.note.add(block)
		}
		if err != nil {
			return none, err
		}
	}
	if err := try.writer.Finish(ctx, try.note.encode()); err != nil {
		return none, err
	}
	// If two nodes wrote at once, both take the same copy.
	written := try.writer.Manifest()
	try.writer = nil
	manifest, err := a.find(ctx, span, try)
	if errors.Is(err, archive.ErrMissing) {
		return written, a.check(ctx, span, written) // Someone has overwritten its manifest.
	}
	return manifest, err
}

// awaitTurn returns errWait until this node may write the span.
func (a *archiver) awaitTurn(span uint64, try *attempt) error {
	inBacklog := lastOf(span+1) <= a.latest.Load().GetHeight()
	if a.config.Rank == 0 || a.wrote && inBacklog {
		return nil
	}
	if try.due.IsZero() {
		// A block that cannot be read only makes the turn the shortest or the longest.
		first, _ := a.local.Block(firstOf(span))
		last, _ := a.local.Block(lastOf(span))
		lasted := time.Duration(last.GetTimeUnixMs()-first.GetTimeUnixMs()) * time.Millisecond
		try.due = time.Now().Add(time.Duration(a.config.Rank) * min(max(lasted/4, shortestTurn), longestTurn))
	}
	if time.Now().Before(try.due) {
		return errWait
	}
	return nil
}
