package liar

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/transport/wake"
)

// spoilEvery is how often the liar looks for spans that are not its own.
const spoilEvery = 250 * time.Millisecond

// Spoil writes false spans to a ledger's archive whenever the liar lies, until ctx ends. It overwrites every true span
// by a forgery under the true key, and plants every other span before its time. Like a node, it deletes nothing.
func (l *Liar) Spoil(ctx context.Context, a *archive.Archive) {
	for wake.Sleep(ctx, spoilEvery) {
		for span := uint64(0); l.lying() && l.spoil(ctx, a, span); {
			span++
		}
	}
}

// The liar knows its own manifests by what they have in place of a page.
const forgedPage, plantedPage = "forged", "planted"

// spoil reports whether a node has archived the span. Whatever fails is tried again in the next round.
func (l *Liar) spoil(ctx context.Context, a *archive.Archive, span uint64) (archived bool) {
	vacant := true
	for found, err := range a.Copies(ctx, span, false) {
		if vacant = false; err != nil {
			continue
		}
		planted, _ := found.HasManifest(ctx, []byte(plantedPage))
		forged, _ := found.HasManifest(ctx, []byte(forgedPage))
		if archived = archived || !planted; planted || forged {
			continue
		}
		l.write(ctx, found.Span, span, forgedPage, func(height uint64) *ledgerv1.Block {
			for block, err := range found.Blocks(ctx, height) {
				if err == nil {
					forgeBlock(block)
					return block
				}
			}
			return nil
		})
	}
	if vacant && span%2 == 0 {
		l.write(ctx, a.Span(span, [32]byte{}), span, plantedPage, func(height uint64) *ledgerv1.Block {
			return &ledgerv1.Block{Height: height, TimeUnixMs: time.Now().UnixMilli()}
		})
	}
	return archived
}

func (l *Liar) write(
	ctx context.Context, place archive.Span, span uint64, page string, blockAt func(uint64) *ledgerv1.Block,
) {
	writer := place.Writer()
	for height := catalog.FirstOf(span); height <= catalog.LastOf(span); height++ {
		if block := blockAt(height); block == nil || writer.Add(ctx, block) != nil {
			return
		}
	}
	if writer.Flush(ctx) == nil && place.PutManifest(ctx, []byte(page)) == nil {
		l.count(falseSpans)
	}
}
