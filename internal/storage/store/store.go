// Package store keeps a ledger's state and its block records, for every engine.
//
// A block passes through four calls. Begin opens a draft on top of the newest block. Seal makes it
// an unfinalized block, which lives in memory and which Discard can take back. Commit makes the
// oldest such block durable with one synced append to the log. Attest adds its finished record to
// the history. Committed writes collect in memory and reach Pebble in large sorted tables, in the
// background; the log is deleted behind them. An engine that must sync something of a block before it can commit
// the block gives that to Journal.
//
// Invariants:
//   - A block for which Commit returned survives any crash, and a block survives whole or not at all.
//   - A Snapshot never changes.
//   - Memory, and the work of Open, are bounded by the size of a generation, not of the state.
//   - After one failed write the store writes nothing more.
//
// One goroutine at a time may call Begin, Seal and Discard, and another Commit and Attest. The rest
// is safe for any goroutine. docs/internals/storage.md describes the files. See journal/store.md.
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

var (
	// ErrCorrupt means that the files are not what the store wrote. A torn last write is not corruption.
	ErrCorrupt = errors.New("the data directory is corrupt")
	// ErrRemoved means that files were deleted or replaced while the store had them open.
	ErrRemoved = errors.New("the data directory was deleted or replaced under the running node")
	// ErrNoBlock means that the history does not hold that height.
	ErrNoBlock = errors.New("no such block")
)

// Options may be left zero.
type Options struct {
	Logger *slog.Logger
	// FS is the disk, and the machine's own unless set.
	FS vfs.FS
	// GenerationBytes is the usual weight of blocks between two checkpoints.
	GenerationBytes int

	// These are set by tests.
	runBytes, journalBytes, siblingLogBytes int64
	onceBytes, hugeBytes                    int
}

// Store is one open data directory.
type Store struct {
	options Options
	lock    io.Closer
	log     *blockLog
	journal *journal
	ahead   writtenAhead
	history *history
	tables  *tables
	seen    seenDirectories
	sweeper sweeper
	// pinning is held to replace the epoch or its pin. An import holds it from before it replaces the tables.
	pinning sync.Mutex

	spare      *workspace // lent to each draft in turn
	unattested []*ledgerv1.Block
	// found is the last block that Open found.
	found uint64

	target        int           // the weight at which the active generation is full
	unsaved       bool          // the previous generation's checkpoint has not started
	overdue       bool          // Open replayed a full generation, whose checkpoint must not wait for the next to fill
	checkpointing chan struct{} // closed unless a checkpoint is running
	nextMemo      memo          // what the last checkpoint left for the next epoch, or nil

	shared   atomic.Bool  // other nodes may ask for the log
	exports  atomic.Int32 // those that are open
	siblings siblings

	mu      sync.Mutex
	height  uint64
	epoch   *epoch
	pending []*layer // oldest first; snapshots share it, so it is replaced and never edited

	failOnce sync.Once
	failed   chan struct{}
	failure  error
}

// Height returns the last committed height, which is 0 in a new store.
func (s *Store) Height() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.height
}

// Final returns the state after the last committed block.
func (s *Store) Final() *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.epoch.snapshot(s.height, nil)
}

// Tip returns the state after the last sealed block, committed or not.
func (s *Store) Tip() *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.epoch.snapshot(s.height, s.pending)
}

// Discard takes back the newest n unfinalized blocks. No draft may be open, and none of the n may
// be in the hands of Commit.
func (s *Store) Discard(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = slices.Clone(s.pending[:len(s.pending)-n])
}

// Commit makes the oldest unfinalized block and its record durable: both are synced when it returns.
// The record's attestation need not exist yet; that field may hold whatever the engine would need
// to produce it after a crash.
func (s *Store) Commit(record *ledgerv1.Block) error {
	if err := s.WriteAhead(record); err != nil {
		return err
	}
	s.commitOldest(s.ahead.bytes, func() {})
	return nil
}

// commitOldest follows the sync of the oldest unfinalized block. It calls alongside as it raises the height.
func (s *Store) commitOldest(loggedBytes int, alongside func()) {
	s.mu.Lock()
	oldest := s.pending[0]
	s.mu.Unlock()
	s.epoch.memory.add(oldest, loggedBytes)
	s.ahead = writtenAhead{}

	s.mu.Lock()
	s.height++
	alongside()
	s.epoch.blocks, s.pending = s.epoch.memory.blocks, slices.Clone(s.pending[1:])
	s.mu.Unlock()
	s.shed(time.Now())
}

// Attest adds the finished record of the next committed block to the history. It does not sync: a
// crash may hand the block back through Unattested. A rotation is synced, since its signers then delete their keys. So
// is the last block that Open found, so that the blocks which crashes leave without attestations do not add up.
func (s *Store) Attest(record *ledgerv1.Block) error {
	if err := s.Err(); err != nil {
		return err
	}
	height := record.GetHeight()
	if next := s.Attested() + 1; height != next || height > s.Height() {
		return fmt.Errorf("attest block %d: block %d is next, and %d are committed", height, next, s.Height())
	}
	err := s.history.append(record)
	if err == nil && (height == s.found || slices.ContainsFunc(record.GetStatements(), route.RotationTopic.Matches)) {
		_, err = s.history.sync()
	}
	if err != nil {
		return s.fail(fmt.Errorf("record block %d: %w", height, err))
	}
	s.checkpointIfDue()
	return nil
}

// Attested returns the last height in the history.
func (s *Store) Attested() uint64 { return s.history.last().height.Load() }

// Unattested hands over, once, the records that Open found committed and the history still lacks, as
// Commit got them and in order. The engine owes an Attest for each.
func (s *Store) Unattested() []*ledgerv1.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	records := slices.DeleteFunc(s.unattested, func(record *ledgerv1.Block) bool {
		return record.GetHeight() <= s.Attested()
	})
	s.unattested = nil
	return records
}

// Block reads an attested block's record.
func (s *Store) Block(height uint64) (*ledgerv1.Block, error) {
	record, err := s.history.read(height)
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	return record, nil
}

// Failed is closed when a write has failed, in the background or not. The engine must then stop.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns the first failed write, if any.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

// Fail stops the store as a failed write of its own does.
func (s *Store) Fail(err error) { _ = s.fail(err) }

func (s *Store) fail(err error) error {
	s.failOnce.Do(func() {
		s.failure = err
		close(s.failed)
	})
	return s.failure
}

// Close waits for a running checkpoint and drops the unfinalized blocks. Every snapshot must have
// been released, and every draft sealed or abandoned.
func (s *Store) Close() error {
	<-s.checkpointing
	s.endSweeps()
	var err error
	if s.epoch != nil {
		s.epoch.release()
	}
	if s.tables != nil {
		err = errors.Join(err, s.tables.close())
	}
	if s.history != nil {
		err = errors.Join(err, s.history.close())
	}
	return errors.Join(err, s.log.close(), s.journal.close(), s.lock.Close())
}
