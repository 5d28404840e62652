package catchup

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// Replay commits the block after a store's last, which is nil if it has none, and returns the root that follows the
// block. The caller has proved its statements, and any attestation. Replay changes nothing unless its writes and events
// are those of its state statement.
func Replay(
	into *store.Store, last *ledgerv1.Block, root route.TrustRoot, record *ledgerv1.Block, untrustedWrites []byte,
) (next route.TrustRoot, err error) {
	previous := event.CommitmentOf(last)
	if next, err = RootAfter(record, root); err != nil {
		return root, err
	}
	s, change := &session{Node: &Node{store: into}}, &catchupv1.Change{Record: record, Writes: untrustedWrites}
	return next, s.commit(previous, change, Note(root, last), len(record.GetAttestation()) > 0)
}

// Alias returns a record that can be given another attestation. It shares the first one's bytes, which never change.
func Alias(record *ledgerv1.Block) *ledgerv1.Block {
	alias := new(ledgerv1.Block)
	record.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		alias.ProtoReflect().Set(field, value)
		return true
	})
	return alias
}
