package archive

import (
	"context"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

// Writer gathers some of a span's blocks into parts. A part is named by its heights and has every one of them, so it
// can overwrite only what should have been the same.
type Writer struct {
	span Span
	// pending holds the blocks from height first up to next, which are in no part yet.
	pending     []byte
	first, next uint64
}

// Writer does no I/O.
func (s Span) Writer() *Writer { return &Writer{span: s} }

// Add takes a later block than the last. It is durable once Flush has returned.
func (w *Writer) Add(ctx context.Context, block *ledgerv1.Block) (err error) {
	size := proto.Size(block)
	if block.GetHeight() != w.next || len(w.pending)+size > partBytes {
		if err := w.Flush(ctx); err != nil {
			return err
		}
		w.first = block.GetHeight()
	}
	w.pending, err = proto.MarshalOptions{}.MarshalAppend(codec.AppendUints(w.pending, uint64(size)), block)
	w.next = block.GetHeight() + 1
	return err
}

// Flush writes the blocks that are in no part yet.
func (w *Writer) Flush(ctx context.Context) error {
	if len(w.pending) == 0 {
		return nil
	}
	s := w.span
	err := s.put(ctx, s.partName(w.first, w.next-1), seal(s.key[:], s.archive.place(w.first), w.pending))
	if err == nil {
		w.pending, w.first = w.pending[:0], w.next
	}
	return err
}

// PutManifest writes the span's page, and its key for each of the present nodes.
func (s Span) PutManifest(ctx context.Context, page []byte) error {
	to := s.archive.presentReaders()
	return s.put(ctx, s.manifestName(to), s.archive.wrap(to, s.key[:], s.manifestName(to), page))
}

func (s Span) put(ctx context.Context, name string, content []byte) error {
	if err := s.archive.bucket.put(ctx, name, content); err != nil {
		return objectError(name, err)
	}
	return nil
}
