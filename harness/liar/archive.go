package liar

import (
	"bytes"
	"context"
	"errors"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/history"
)

// spoilEvery is how often the liar looks for spans that are not its own.
const spoilEvery = 250 * time.Millisecond

// Spoil writes false spans to the ledger's archive whenever the liar lies, until ctx ends. It replaces each span
// that it finds there by a forgery with the true proofs, and takes the place of the next before its time. Like a
// node, it deletes nothing.
func (l *Liar) Spoil(ctx context.Context, a *archive.Archive) {
	// own has the manifests that it wrote, by their first heights. Those of spans that it made up are in squats too.
	own, squats := map[uint64][]byte{}, map[uint64]bool{}
	for sleep(ctx, spoilEvery) {
		for first := uint64(1); l.lying(); first += history.SpanBlocks {
			found, err := firstManifest(ctx, a, first)
			missing := errors.Is(err, archive.ErrMissing)
			if !bytes.Equal(found.Encode(), own[first]) && (err == nil || missing) {
				if written, err := writeFalseSpan(ctx, a, first, found, missing); err == nil {
					own[first], squats[first] = written.Encode(), missing
					l.count(falseSpans)
				}
			}
			if err != nil || squats[first] {
				break
			}
		}
	}
}

func writeFalseSpan(
	ctx context.Context, a *archive.Archive, first uint64, found archive.Manifest, missing bool,
) (_ archive.Manifest, err error) {
	writer := a.Begin(first)
	for height := first; height < first+history.SpanBlocks; height++ {
		block := &ledgerv1.Block{Height: height, TimeUnixMs: time.Now().UnixMilli()}
		if !missing {
			if block, err = a.Block(ctx, found, height); err != nil {
				return found, err
			}
			forgeBlock(block)
		}
		if err := writer.Add(ctx, block); err != nil {
			return found, err
		}
	}
	if err := writer.Finish(ctx, found.Note); err != nil {
		return found, err
	}
	return writer.Manifest(), a.Put(ctx, writer.Manifest(), 0)
}

// firstManifest returns the one that every node tries first.
func firstManifest(ctx context.Context, a *archive.Archive, first uint64) (archive.Manifest, error) {
	for manifest, err := range a.Manifests(ctx, first, first+history.SpanBlocks-1) {
		return manifest, err
	}
	return archive.Manifest{}, archive.ErrMissing
}
