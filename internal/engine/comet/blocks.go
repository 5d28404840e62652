package comet

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
)

// onceRules is the first version of the rules under which the second release need not be able to open the store.
const onceRules = 3

// blocks is the store, and the one decided block that it may still lack. That block's transactions and decision are
// synced among the recent ones, so a start after any crash runs it again, and it may be signed and shown (R11).
//
// Block and Signed are safe for any goroutine, and the rest belongs to the driver.
type blocks struct {
	*store.Store
	// owed is the record for the store's log, or nil, and owedSince when it was decided, or zero.
	owed      *ledgerv1.Block
	owedSince time.Time
	// rules are those in force after the last decided block.
	rules uint32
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
	b.owed, b.owedSince = new(ledgerv1.Block), time.Now()
	record.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		b.owed.ProtoReflect().Set(field, value) // shares the record's bytes, which never change
		return true
	})
	b.signed.Store(record.GetHeight())
}

// attest adds a finished record to the history, or keeps it until its block is stored.
func (b *blocks) attest(record *ledgerv1.Block) error {
	b.attested.Store(record)
	if b.owed != nil && b.owed.GetHeight() == record.GetHeight() {
		return nil
	}
	return b.Attest(record)
}

// flush stores the block that is owed, if there is one. Its draft must be sealed.
func (b *blocks) flush() error {
	record := b.owed
	if record == nil {
		return nil
	}
	b.owed, b.owedSince = nil, time.Time{}
	finished := b.attested.Load()
	if finished.GetHeight() != record.GetHeight() {
		return b.Commit(record)
	}
	if b.rules >= onceRules {
		return b.CommitAttested(record, finished)
	}
	if err := b.Commit(record); err != nil {
		return err
	}
	return b.Attest(finished)
}
