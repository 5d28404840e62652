package liar

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/wake"
)

// spoilEvery is how often the liar looks for spans that are not its own.
const spoilEvery = 250 * time.Millisecond

// Spoil writes false spans to the archive of a ledger with so many nodes whenever the liar lies, until ctx ends. It
// replaces every true manifest by that of a forgery, and takes the places of every other span before its time. Like
// a node, it deletes nothing.
func (l *Liar) Spoil(ctx context.Context, a *archive.Archive, nodes int) {
	s := spoiler{Liar: l, archive: a, nodes: nodes, own: map[string]bool{}, archived: map[uint64]bool{}}
	for wake.Sleep(ctx, spoilEvery) {
		for span := uint64(0); l.lying() && (span == 0 || s.archived[span-1]); span++ {
			_ = s.spoil(ctx, span) // It tries again in the next round.
		}
	}
}

type spoiler struct {
	*Liar
	archive *archive.Archive
	nodes   int
	// own has the manifests that it wrote, and archived the spans of which it has seen another's.
	own      map[string]bool
	archived map[uint64]bool
}

func (s *spoiler) spoil(ctx context.Context, span uint64) error {
	first, vacant := 1+span*history.SpanBlocks, true
	for found, err := range s.archive.Manifests(ctx, first, first+history.SpanBlocks-1) {
		vacant = false
		if err != nil || s.own[string(found.Encode())] {
			continue
		}
		s.archived[span] = true
		return s.write(ctx, first, found.Note, func(height uint64) (*ledgerv1.Block, error) {
			block, err := s.archive.Block(ctx, found, height)
			if err == nil {
				forgeBlock(block)
			}
			return block, err
		})
	}
	if !vacant || span%2 == 1 {
		return nil
	}
	return s.write(ctx, first, nil, func(height uint64) (*ledgerv1.Block, error) {
		return &ledgerv1.Block{Height: height, TimeUnixMs: time.Now().UnixMilli()}, nil
	})
}

// write puts a span in the place that all nodes share, and in each node's own.
func (s *spoiler) write(
	ctx context.Context, first uint64, note []byte, blockAt func(uint64) (*ledgerv1.Block, error),
) error {
	writer := s.archive.Begin(first)
	for height := first; height < first+history.SpanBlocks; height++ {
		block, err := blockAt(height)
		if err == nil {
			err = writer.Add(ctx, block)
		}
		if err != nil {
			return err
		}
	}
	if err := writer.Finish(ctx, note); err != nil {
		return err
	}
	s.own[string(writer.Manifest().Encode())] = true
	s.count(falseSpans)
	for slot := range s.nodes + 1 {
		if err := s.archive.Put(ctx, writer.Manifest(), slot); err != nil {
			return err
		}
	}
	return nil
}
