package archive

import (
	"context"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

// Writer writes one run of consecutive blocks. Nobody finds them until Finish has returned. A call that
// fails may be made again, and repeats no upload that succeeded.
type Writer struct {
	archive  *Archive
	manifest Manifest
	// pending holds the blocks from height first up to next, which are in no part yet.
	pending     []byte
	first, next uint64
	// sealed, once set, is pending as an object. Each attempt sends the same, since one that failed may have landed.
	sealed []byte
}

// Begin starts a run at a height.
func (a *Archive) Begin(first uint64) *Writer {
	return &Writer{archive: a, manifest: Manifest{First: first, key: a.newKey()}, first: first, next: first}
}

// Next is the height of the block that the writer wants.
func (w *Writer) Next() uint64 { return w.next }

// Manifest is whole once Finish has returned.
func (w *Writer) Manifest() Manifest { return w.manifest }

// Add takes the next block, or nil for a hole in its place.
func (w *Writer) Add(ctx context.Context, block *ledgerv1.Block) (err error) {
	size := proto.Size(block)
	if len(w.pending)+size > partBytes {
		if err := w.writePart(ctx); err != nil {
			return err
		}
	}
	w.pending, err = proto.MarshalOptions{}.MarshalAppend(codec.AppendUints(w.pending, uint64(size)), block)
	w.next, w.sealed = w.next+1, nil
	return err
}

func (w *Writer) writePart(ctx context.Context) error {
	if w.next == w.first {
		return nil
	}
	if w.sealed == nil {
		w.sealed = seal(w.archive.WithKey(w.manifest).key, w.archive.place(w.first), w.pending)
	}
	p := part{w.next - w.first, sha256.Sum256(w.sealed)}
	name := w.archive.partName(w.first, p)
	if err := w.archive.bucket.put(ctx, name, w.sealed); err != nil {
		return objectError(name, err)
	}
	w.manifest.parts = append(w.manifest.parts, p)
	w.pending, w.first = w.pending[:0], w.next
	return nil
}

// Finish writes the manifest. The run is durable when it returns.
func (w *Writer) Finish(ctx context.Context, note []byte) error {
	if err := w.writePart(ctx); err != nil {
		return err
	}
	w.manifest.Note = note
	return w.archive.Publish(ctx, w.manifest)
}
