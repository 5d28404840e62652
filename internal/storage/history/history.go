// Package history finds and reads a ledger's old blocks, and moves them to its archive if it has one.
//
// It indexes each block by its time, and by the services, peers and verdicts of the calls that ended in
// it, so that a read costs what its answer does. docs/history.md describes it for operators.
//
// Invariants:
//   - No block waits for the index or the archive.
//   - A block leaves the node only after the node has read it back from the archive.
//   - The index can be deleted. It is made again from the blocks and the archive.
package history

import (
	"context"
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
	// Forget lets go of the blocks up to a height.
	Forget(height uint64) error
}

// Config says where a node's history is.
type Config struct {
	// IndexDir holds the index, which lives in memory if it is empty.
	IndexDir string
	// Archive is nil if every block is to stay on the node.
	Archive *archive.Archive
	// Rank is the node's place among the ledger's nodes, from 0. They take turns to write in that order.
	Rank int
	// Verify, if set, checks the attestation that another node has put in the archive.
	Verify func(*ledgerv1.Block) error

	// fs stands in for the index's disk in tests of power loss.
	fs vfs.FS
}

// History is one node's blocks and their index. It is safe for concurrent use.
type History struct {
	local   Local
	archive *archive.Archive
	logger  *slog.Logger
	index   index

	latest                             atomic.Pointer[ledgerv1.Block]
	published, indexedMore, wantedMore wake.Signal
	stop                               context.CancelFunc
	workers                            sync.WaitGroup
	// archived counts the spans that this node has found in the archive.
	archived atomic.Uint64
	// wanted has the heights that Keep waits for.
	wanted sync.Map

	// Only the indexer changes these.
	mu sync.Mutex
	// indexed counts the spans in the index, and open is the next one.
	indexed uint64
	open    *summary
}

// Open returns a history that works in the background until Close.
func Open(config Config, local Local, logger *slog.Logger, metrics prometheus.Registerer) (*History, error) {
	x, err := openIndex(config, logger)
	if err != nil {
		return nil, fmt.Errorf("open the index of the history: %w", err)
	}
	h := &History{
		local: local, archive: config.Archive, logger: logger, index: x,
		published: wake.NewSignal(), indexedMore: wake.NewSignal(), wantedMore: wake.NewSignal(), open: newSummary(),
	}
	if err := errors.Join(h.resume(), h.register(metrics)); err != nil {
		return nil, errors.Join(err, x.db.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	h.stop = stop
	h.workers.Go(func() { h.work(ctx, h.published, "the index of the history is behind", h.indexPublished) })
	if h.archive != nil {
		a := &archiver{History: h, rank: config.Rank, verify: config.Verify}
		h.workers.Go(func() { h.work(ctx, h.indexedMore, "cannot archive, so blocks stay on this node", a.run) })
		h.workers.Go(func() { h.work(ctx, h.wantedMore, "cannot fetch a block that the node needs", h.fetchWanted) })
	}
	return h, nil
}

func (h *History) resume() error {
	indexed, errIndexed := h.index.count(indexedKind)
	archived, errArchived := h.index.count(archivedKind)
	if err := errors.Join(errIndexed, errArchived); err != nil {
		return fmt.Errorf("read the index of the history, which may be deleted: %w", err)
	}
	if archived > 0 && h.archive == nil {
		return fmt.Errorf("blocks up to %d were moved to an archive, and the network file names none: put the "+
			"ledger's `archive` back", archived*SpanBlocks)
	}
	h.indexed = indexed
	h.archived.Store(archived)
	return nil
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
	if err := h.index.db.Close(); err != nil {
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
		if wake.Sleep(ctx, pause); ctx.Err() != nil {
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
