package comet

import (
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
)

// attestedWithin is how long the store waits for a block's attestation. Without it, the record is written twice.
const attestedWithin = 500 * time.Millisecond

// leastPreparedBytes of transactions take the store a millisecond to look through.
const leastPreparedBytes = 1 << 20

// blocks is the store, and the one decided block that it may still lack. That block's transactions and decision are
// synced among the recent ones, so a start after any crash runs it again, and it may be signed and shown (R11).
//
// Block and Signed are safe for any goroutine, and the rest belongs to the driver.
type blocks struct {
	*store.Store
	// owed is the record for the store's log, or nil, and owedSince when it was attested, or zero.
	owed      *ledgerv1.Block
	owedSince time.Time
	// unsigned says that it was attested without this node, which will now never sign it.
	unsigned bool
	// storing includes preparing.
	storing, preparing sync.WaitGroup
	// attested is the last record that has its attestation, and signed the last height that may be signed.
	attested atomic.Pointer[ledgerv1.Block]
	signed   atomic.Uint64
}

// Signed is the last height that this node may have signed.
func (b *blocks) Signed() uint64 { return max(b.signed.Load(), b.Height()) }

// Block reads an attested block's record.
func (b *blocks) Block(height uint64) (*ledgerv1.Block, error) {
	if last := b.attested.Load(); last != nil && last.GetHeight() == height {
		return last, nil
	}
	return b.Store.Block(height)
}

// owe takes the record of the block after the store's, with the note that stands in for its attestation.
func (b *blocks) owe(record *ledgerv1.Block) {
	b.owed, b.owedSince = catchup.Alias(record), time.Now().Add(attestedWithin)
	b.unsigned = false
	b.signed.Store(record.GetHeight())
}

// prepare has the store begin on a large block that is owed, while that waits for its copy. The next block's decision
// may follow its attestation at once, and waits until it is stored. Its draft must be sealed.
func (b *blocks) prepare() {
	if b.owed.GetTransactionBytes() >= leastPreparedBytes {
		b.preparing.Add(1)
		b.storing.Go(func() {
			defer b.preparing.Done()
			b.Prepare()
		})
	}
}

// attest adds a finished record to the history, or keeps it until its block is stored.
func (b *blocks) attest(record *ledgerv1.Block) error {
	b.attested.Store(record)
	if b.owed != nil && b.owed.GetHeight() == record.GetHeight() {
		b.owedSince = time.Now()
		return nil
	}
	if err := b.await(); err != nil {
		return err
	}
	return b.Attest(record)
}

// begin starts to store the block that is owed, if there is one, and to sync its mark. Its draft must be sealed.
//
// A signature's mark is synced first, since nothing stands in for it once the block is stored. Any other block is
// stored meanwhile, like one that is copied from a peer. A node with a slow disk then has a sync less to wait for in
// each block that it is behind with. See journal/needed-slow-node.md.
func (b *blocks) begin(syncMark func() error) {
	record, finished, unsigned := b.owed, b.attested.Load(), b.unsigned
	if record == nil {
		return
	}
	b.owed, b.owedSince = nil, time.Time{}
	isMarked := sync.OnceValue(func() bool { return b.succeeds(syncMark()) })
	if unsigned {
		b.storing.Go(func() { isMarked() })
	}
	b.storing.Go(func() {
		wake.Deepen()
		if !unsigned && !isMarked() {
			return
		}
		if b.preparing.Wait(); finished.GetHeight() == record.GetHeight() {
			b.succeeds(b.CommitAttested(record, finished))
		} else {
			b.succeeds(b.Commit(record))
		}
	})
}

// succeeds stops the store at an error.
func (b *blocks) succeeds(err error) bool {
	if err != nil {
		b.Fail(err)
	}
	return err == nil
}

// await returns once the block that was begun is stored.
func (b *blocks) await() error {
	b.storing.Wait()
	return b.Err()
}
