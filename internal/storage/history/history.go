// Package history finds, reads and mends a ledger's old blocks, and moves them to its archive if it has one.
//
// It indexes each block by its time, and by the services, peers and verdicts of the calls that ended in
// it, so that a read costs what its answer does. docs/operate/history.md describes it for operators.
//
// Invariants:
//   - No block waits for the index or the archive.
//   - A copy from a sibling or the archive is used only once it is proved: by its line in the catalog, or, while an old
//     span has none, as old_proof.go says.
//   - A block leaves the node only just after the node has read it back from the archive, and only if no
//     other node could then destroy it. If one could, the node takes back those that have left.
//   - A span that is short of a copy is due for mending, and is told to admins, until it has been mended.
//   - The proofs that the ledger still needs stay on the node.
//   - The index can be deleted. It is made again from the blocks and the catalog.
//
// Start with search.go, which finds a sound copy, and scrub.go, which puts it where one is lacking.
// See journal/history.md and journal/catalog.md.
package history

import (
	"cmp"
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
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// settleTime leaves the cores to a new block's relays and gateways first.
	settleTime = wake.Settle
	// retryAfter is the wait after a failure, and warnEvery how often one that lasts is logged.
	retryAfter = time.Second
	warnEvery  = time.Minute

	cachedSpans = 8
)

// errWait is no failure. The job waits for other nodes or workers, and there may be no further block to wake it.
var errWait = errors.New("the job must wait")

// Local is the blocks on a node's own disk.
type Local interface {
	// Block returns the record of a height with its attestation, or store.ErrNoBlock.
	Block(height uint64) (*ledgerv1.Block, error)
}

// Disk is a Local that is the node's own store. The chain behind an adapter is none, and is only indexed.
type Disk interface {
	Local
	// IsIntact is a cheap check that Block would give what was stored. It may say no of a block that is sound.
	IsIntact(height uint64) bool
	// View lends the state after the last committed block.
	View(func(kv.Reader)) error
	// First is the height before which it has no block, and Lacking the first that it lacks from a height on.
	First() uint64
	Lacking(from uint64) uint64
	// Cover says that the blocks up to a height need not be fetched, and returns the last that Forget would delete.
	Cover(height uint64) (freeable uint64, err error)
	// Forget lets go of the blocks up to a height.
	Forget(height uint64) error
	// Refill takes covered blocks, oldest first. It fails if the disk is short of room, even for none.
	Refill([]*ledgerv1.Block) error
	// Replace stands a sound block in for a damaged one.
	Replace(*ledgerv1.Block) error
}

// Config says where a node's history is.
type Config struct {
	// IndexDir holds the index, and NotesDir the notes. Each lives in memory if its name is empty.
	IndexDir, NotesDir string
	// Archive is nil if every block is to stay on the node.
	Archive *archive.Archive
	// Place is how the network file names the archive.
	Place string
	// Versioned lets a node with siblings let go of blocks, once it has seen the archive keep what is overwritten.
	Versioned bool
	// OffSite has a validator sign a block only once the archive has its copy.
	OffSite bool
	// Arrived, if set, reports whether the engine can do without the archive's former places.
	Arrived func() bool
	// Rank, if set, gives the node's place among the ledger's nodes, from 0. They take turns to write in that order.
	Rank func() int
	// Siblings are the ledger's other nodes, which know this one by Key.
	Siblings *ledger.List
	Key      ed25519.PrivateKey
	// Listed, if set, gives the ledger's nodes once its OwnRecord is heeded, or nil if it has published none.
	Listed    func(own *member.Record) []identity.PublicKey
	OwnRecord func(kv.Reader) *member.Record
	// Vouch reports whether one of the named siblings must be sound. If it is nil, every node counts as a validator.
	Vouch func(ctx context.Context, siblings []string) bool
	// Verify, if set, checks the attestation of a block's statements.
	Verify func(*ledgerv1.Block) error
	// Follows checks that a block's statements cover its events and the block before.
	Follows func(previous, untrusted *ledgerv1.Block) error
	// Needed, if set, lists the blocks whose proofs the ledger may still need.
	Needed func() ([]uint64, error)

	// fs stands in for the index's disk in tests of power loss.
	fs vfs.FS
	// copyTurn shortens the constant of that name in tests.
	copyTurn time.Duration
}

// History is one node's blocks and their index. It is safe for concurrent use.
type History struct {
	config Config
	local  Local
	// disk is nil for an adapter, and so is archive.
	disk    Disk
	archive *archive.Archive
	// formers are the places from which the archive is moving.
	formers *live.Value[[]*archive.Archive]
	logger  *slog.Logger
	index   index
	notes   table
	// doubted is nil, or the first span that tendNew is to tend again.
	doubted atomic.Pointer[uint64]
	// links lead to the siblings.
	links   *live.Value[links]
	unwatch func()

	latest atomic.Pointer[ledgerv1.Block]
	// began is the first height that was published. The node has made or proved each later block since it started.
	began atomic.Uint64
	// published has a signal for each worker that follows the blocks.
	published                         []wake.Signal
	dueMore, wantedMore, doubtsBucket wake.Signal
	stop                              context.CancelFunc
	workers                           sync.WaitGroup

	progress savedProgress
	// due has the spans to be tended again, and opinions the digest of each old page that the state has yet to enter.
	due      spanSet[*shortage]
	opinions spanSet[route.Hash]
	// checked says that checkNotes has succeeded, and checking is held while it runs.
	checked  atomic.Bool
	checking sync.Mutex
	// covered is the height that coveredKind has, and covering is held to raise it.
	covered  atomic.Uint64
	covering sync.Mutex
	// keeping is held to choose the proofs that the node keeps.
	keeping sync.Mutex
	// unsafe is why the node may not let go of blocks. It holds nil if the node may.
	unsafe atomic.Pointer[error]
	// wrote says that this node wrote the last span that it tended. It then works off a backlog without waiting.
	wrote atomic.Bool
	// pages and lately have what was last read of a few spans, each in the slot that its number picks.
	pages  [cachedSpans]atomic.Pointer[digestedPage]
	lately [cachedSpans]atomic.Pointer[shortcut]
	// wanted has the heights that Keep waits for, and unfound those whose blocks have proved to be lost.
	wanted, unfound sync.Map

	// Only the indexer changes these.
	mu sync.Mutex
	// indexed counts the spans in the index, and open is the next one.
	indexed uint64
	open    *catalog.Summary
}

// Open returns a history that works in the background until Close.
func Open(config Config, local Local, logger *slog.Logger, metrics prometheus.Registerer) (*History, error) {
	h, err := OpenIdle(config, local, logger)
	if err != nil {
		return nil, err
	}
	if err := h.register(metrics); err != nil {
		h.Close()
		return nil, err
	}
	h.relist(config.Siblings.Get()) // The workers need the links, and the watch needs the workers.
	ctx, stop := context.WithCancel(context.Background())
	h.stop = stop
	// follow starts a worker whose job is due after each block.
	follow := func(warning string, job func(context.Context) error) {
		due := wake.NewSignal()
		h.published = append(h.published, due)
		h.workers.Go(func() { h.work(ctx, due, warning, job) })
	}
	follow("the index of the history is behind", func(ctx context.Context) error {
		return cmp.Or(h.copyRecentPage(), h.indexPublished(ctx))
	})
	h.workers.Go(func() { h.work(ctx, h.wantedMore, "cannot fetch a block that the node needs", h.fetchWanted) })
	if h.disk != nil {
		follow("cannot tend the latest blocks", h.tendNew)
		follow("cannot mend the history", h.tendDue)
		follow("cannot check the history", h.patrol)
	}
	if h.archive != nil {
		follow("cannot tell which blocks have left the other nodes", h.coverDropped)
		follow("cannot archive, so blocks stay on this node", h.free)
		follow("cannot give the archive's keys to the present nodes", h.shareKeys)
		follow("cannot tell whether the archive keeps versions", h.watchBucket)
	}
	unwatch := config.Siblings.Watch(h.relist)
	h.unwatch = func() { unwatch(); h.leaveReaders() }
	return h, nil
}

// OpenIdle returns a history that does nothing in the background and asks no sibling, for a node that is stopped.
func OpenIdle(config Config, local Local, logger *slog.Logger) (*History, error) {
	if config.Needed == nil {
		config.Needed = func() ([]uint64, error) { return nil, nil }
	}
	if config.Vouch == nil {
		config.Vouch = func(_ context.Context, some []string) bool {
			names := []string{""} // this node
			for _, node := range config.Siblings.Get() {
				names = append(names, node.Name)
			}
			return light.Named(names...).Vouch(some...)
		}
	}
	if config.Rank == nil {
		config.Rank = func() int { return 0 }
	}
	h := &History{
		config: config, local: local, logger: logger, open: new(catalog.Summary), stop: func() {},
		links: live.Of(links{}), formers: live.Of[[]*archive.Archive](nil), unwatch: func() {},
		dueMore: wake.NewSignal(), wantedMore: wake.NewSignal(), doubtsBucket: wake.NewSignal(),
	}
	if disk, own := local.(Disk); own {
		h.disk, h.archive = disk, config.Archive
	} else if config.Archive != nil {
		logger.Warn("the chain keeps every block, so the ledger's `archive` is not used")
	}
	h.unsafe.Store(new(config.firstDoubt()))
	err := h.openTables()
	if errors.Is(err, store.ErrCorrupt) {
		err = h.openTables() // The table has marked itself as damaged.
	}
	if err != nil {
		return nil, err
	}
	return h, nil
}

func (h *History) openTables() (err error) {
	if h.index, err = openIndex(h.config, h.logger); err != nil {
		return fmt.Errorf("open the index of the history: %w", err)
	}
	if h.notes, err = openNotes(h.config, h.logger); err != nil {
		return errors.Join(fmt.Errorf("open the notes of the history: %w", err), h.index.db.Close())
	}
	if err := h.resume(); err != nil {
		return errors.Join(err, h.index.db.Close(), h.notes.db.Close())
	}
	return nil
}

func (h *History) resume() (err error) {
	h.indexed, err = h.index.count(indexedKind)
	if err := errors.Join(err, inheritPins(h.notes, h.index),
		h.due.load(h.notes, dueKind, func([]byte) *shortage { return new(shortage) }),
		h.opinions.load(h.notes, opinionKind, func(digest []byte) route.Hash { return route.Hash(digest) }),
	); err != nil {
		return fmt.Errorf("read the index and the notes of the history: %w", err)
	}
	if h.disk == nil {
		return nil
	}
	if err := h.resumeCover(); err != nil {
		return err
	}
	return h.resumeProgress()
}

// Published tells of the last block. It does not wait.
func (h *History) Published(block *ledgerv1.Block) {
	h.began.CompareAndSwap(0, max(block.GetHeight(), 1))
	h.latest.Store(block)
	h.wakeWorkers()
}

func (h *History) wakeWorkers() {
	for _, due := range h.published {
		wake.Raise(due)
	}
}

// Close comes after the last read.
func (h *History) Close() {
	h.unwatch()
	h.stop()
	h.workers.Wait()
	for _, link := range h.links.Get() {
		link.Close()
	}
	if err := errors.Join(h.notes.close(), h.index.close()); err != nil {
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
			if !errors.Is(err, errWait) && time.Since(warned) > warnEvery {
				warned = time.Now()
				h.logger.Warn(warning, "reason", err)
			}
			pause = retryAfter
			wake.Raise(due)
		}
	}
}
