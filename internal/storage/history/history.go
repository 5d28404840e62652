// Package history finds and reads a ledger's old blocks, and moves them to its archive if it has one.
//
// It indexes each block by its time, and by the services, peers and verdicts of the calls that ended in
// it, so that a read costs what its answer does. docs/history.md describes it for operators.
//
// Invariants:
//   - No block waits for the index or the archive.
//   - A block leaves the node only just after the node has read it back from the archive, and only if no
//     other node could then destroy it. If one could, the node takes back those that have left.
//   - An archived block is read only by a pinned manifest: one that the node compared with its own blocks, or that
//     more of its siblings vouch for than may lie. If too few are left to vouch, it must lead to the node's own blocks,
//     or to a pinned one.
//   - The proofs that the ledger still needs stay on the node.
//   - The index can be deleted. It is made again from the blocks and the pins.
//
// See journal/history.md.
package history

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// settleTime leaves the cores to a new block's relays and gateways first.
	settleTime = 100 * time.Millisecond
	// retryAfter is the wait after a failure, and warnEvery how often one that lasts is logged.
	retryAfter = time.Second
	warnEvery  = time.Minute
)

// Local is the blocks on a node's own disk.
type Local interface {
	// Block returns the record of a height with its attestation, or store.ErrNoBlock.
	Block(height uint64) (*ledgerv1.Block, error)
	// Cover says that the blocks up to a height need not be fetched, and returns the last that Forget would delete.
	Cover(height uint64) (freeable uint64, err error)
	// Forget lets go of the blocks up to a height.
	Forget(height uint64) error
}

// Config says where a node's history is.
type Config struct {
	// IndexDir holds the index, and PinDir the pins. Each lives in memory if its name is empty.
	IndexDir, PinDir string
	// Archive is nil if every block is to stay on the node.
	Archive *archive.Archive
	// Place is how the network file names the archive.
	Place string
	// Versioned says that the archive keeps what is overwritten. A node with siblings otherwise keeps every block.
	Versioned bool
	// Rank is the node's place among the ledger's nodes, from 0. They take turns to write in that order.
	Rank int
	// Siblings are the ledger's other nodes, which know this one by Key.
	Siblings []ledger.Node
	Key      ed25519.PrivateKey
	// Witnesses is how many siblings must agree for one of them to be honest. Nil means over a third of the nodes.
	Witnesses func() int
	// Seated, if set, reports whether the named siblings are more validators than may lie. They are then enough too.
	Seated func(siblings []string) bool
	// Verify, if set, checks the attestation of a block's statements.
	Verify func(*ledgerv1.Block) error
	// Follows checks that a block's statements cover its events and the block before. A node with siblings needs it.
	Follows func(previous, untrusted *ledgerv1.Block) error
	// Needed, if set, lists the blocks whose proofs the ledger may still need, and Rules gives their version in force.
	Needed func() ([]uint64, error)
	Rules  func() uint32

	// fs stands in for the index's disk in tests of power loss.
	fs vfs.FS
}

// History is one node's blocks and their index. It is safe for concurrent use.
type History struct {
	config  Config
	local   Local
	archive *archive.Archive
	logger  *slog.Logger
	index   index
	pins    pins
	lineage lineage
	// searches are for other copies of spans that are lost.
	searches *searches
	// links lead to the siblings.
	links []*rpc.Client

	latest                             atomic.Pointer[ledgerv1.Block]
	published, indexedMore, pinnedMore wake.Signal
	coveredMore, wantedMore            wake.Signal
	stop                               context.CancelFunc
	workers                            sync.WaitGroup
	// archived counts the spans that are pinned or lost. lostFrom, unless 0, starts one that must stay on the node.
	archived, lostFrom atomic.Uint64
	// covered is the height that coveredKind has. Only the archiver raises it.
	covered atomic.Uint64
	// moving means that some objects may be only in the archive's former places, which are formers.
	moving  atomic.Bool
	formers []string
	tending tending
	// publishing is held while a span is stored or its pin published, so that no former pin is published last.
	publishing sync.Mutex
	// unmovedFrom, unless 0, starts a span that is whole neither in the archive nor in its former place.
	unmovedFrom atomic.Uint64
	// wanted has the heights that Keep waits for, and unfound those whose blocks have proved to be lost.
	wanted, unfound sync.Map

	// Only the indexer changes these.
	mu sync.Mutex
	// indexed counts the spans in the index, and open is the next one.
	indexed uint64
	open    *summary
}

// Open returns a history that works in the background until Close.
func Open(config Config, local Local, logger *slog.Logger, metrics prometheus.Registerer) (*History, error) {
	if config.Needed == nil {
		config.Needed = func() ([]uint64, error) { return nil, nil }
	}
	h := &History{
		config: config, local: local, archive: config.Archive, logger: logger,
		open: newSummary(), lineage: newLineage(),
		published: wake.NewSignal(), indexedMore: wake.NewSignal(), pinnedMore: wake.NewSignal(),
		coveredMore: wake.NewSignal(), wantedMore: wake.NewSignal(),
	}
	err := h.openTables()
	if errors.Is(err, store.ErrCorrupt) {
		err = h.openTables() // The table has marked itself as damaged.
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(h.register(metrics), h.dialSiblings()); err != nil {
		return nil, errors.Join(err, h.index.db.Close(), h.pins.db.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	h.stop, h.searches = stop, newSearches(ctx, &h.workers)
	h.workers.Go(func() { h.work(ctx, h.published, "the index of the history is behind", h.indexPublished) })
	if h.archive != nil {
		a := newArchiver(h)
		h.workers.Go(func() { h.work(ctx, h.indexedMore, "cannot archive, so blocks stay on this node", a.run) })
		h.workers.Go(func() { h.work(ctx, h.pinnedMore, "cannot make the archive whole", newArchiver(h).tend) })
	}
	if disk, can := local.(refillable); can && h.archive != nil && h.keepsAll() {
		wake.Raise(h.coveredMore)
		h.workers.Go(func() {
			h.work(ctx, h.coveredMore, "some blocks are only in the archive, where any node could overwrite them",
				func(ctx context.Context) error { return h.refill(ctx, disk) })
		})
	}
	h.workers.Go(func() { h.work(ctx, h.wantedMore, "cannot fetch a block that the node needs", h.fetchWanted) })
	return h, nil
}

func (h *History) openTables() (err error) {
	if h.index, err = openIndex(h.config, h.logger); err != nil {
		return fmt.Errorf("open the index of the history: %w", err)
	}
	if h.pins, err = openPins(h.config, h.logger); err != nil {
		return errors.Join(fmt.Errorf("open the pins of the history: %w", err), h.index.db.Close())
	}
	if err := h.resume(); err != nil {
		return errors.Join(err, h.index.db.Close(), h.pins.db.Close())
	}
	return nil
}

func (h *History) resume() error {
	errInherited := h.pins.inherit(h.index)
	indexed, errIndexed := h.index.count(indexedKind)
	archived, errArchived := h.pins.count(archivedKind)
	if err := errors.Join(errInherited, errIndexed, errArchived); err != nil {
		return fmt.Errorf("read the index and the pins of the history: %w", err)
	}
	if archived > 0 && h.archive == nil {
		return fmt.Errorf("blocks up to %d were moved to an archive, and the network file names none: put the "+
			"ledger's `archive` back", archived*SpanBlocks)
	}
	h.indexed = indexed
	h.archived.Store(archived)
	if h.archive == nil {
		return nil
	}
	return errors.Join(h.resumeCover(), h.resumeTending())
}

// Published tells of the last block. It does not wait.
func (h *History) Published(block *ledgerv1.Block) {
	h.latest.Store(block)
	wake.Raise(h.published)
}

// Close comes after the last read.
func (h *History) Close() {
	h.stop()
	h.workers.Wait()
	for _, link := range h.links {
		link.Close()
	}
	if err := errors.Join(h.pins.close(), h.index.close()); err != nil {
		h.logger.Warn("cannot close the index of the history", "error", err)
	}
}

// work does a job whenever it is due, and again until it succeeds.
func (h *History) work(ctx context.Context, due wake.Signal, warning string, job func(context.Context) error) {
	var warned time.Time
	for pause := settleTime; ; {
		select {
		case <-due:
		case <-ctx.Done():
		}
		wake.Sleep(ctx, pause)
		if ctx.Err() != nil {
			return
		}
		pause = settleTime
		if err := job(ctx); err != nil && ctx.Err() == nil {
			if time.Since(warned) > warnEvery {
				warned = time.Now()
				h.logger.Warn(warning, "reason", err)
			}
			pause = retryAfter
			wake.Raise(due)
		}
	}
}
