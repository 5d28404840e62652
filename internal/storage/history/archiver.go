package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// keptBlocks stay on the node though they are archived, for the readers that are only a little behind.
	keptBlocks = 160
	// forgetEvery spaces the requests to free the disk, in blocks.
	forgetEvery = 8
	// spanPatience bounds the writing or the checking of one span.
	spanPatience = 10 * time.Minute
	// A node's turn to write a span lasts a quarter of the span's own time, within these bounds.
	shortestTurn = time.Second
	longestTurn  = time.Minute
)

// archiver moves whole spans to the archive. One node writes each, and every node reads it back and
// compares it with its own blocks before it lets them go.
type archiver struct {
	*History
	// rank is how many nodes have their turn to write before this one.
	rank   int
	verify func(*ledgerv1.Block) error
	// due is when this node's turn for the next span comes, once it has found that span absent.
	due time.Time
	// wrote is set if this node wrote the last span. It then works off a backlog without waiting for others.
	wrote     bool
	forgotten uint64
}

// run archives every span that is ready, and frees the disk behind them.
func (a *archiver) run(ctx context.Context) error {
	for span := a.archived.Load(); span < a.indexedSpans(); span++ {
		if done, err := a.secure(ctx, span); err != nil {
			return fmt.Errorf("blocks %d to %d: %w", firstOf(span), firstOf(span+1)-1, err)
		} else if !done {
			break
		}
		if err := a.forget(); err != nil {
			return err
		}
	}
	return a.forget()
}

func (a *archiver) forget() error {
	old := max(a.latest.Load().GetHeight(), keptBlocks) - keptBlocks
	height := min(a.archived.Load()*SpanBlocks, old-old%forgetEvery)
	if height <= a.forgotten {
		return nil
	}
	if err := a.local.Forget(height); err != nil {
		return err
	}
	a.forgotten = height
	return nil
}

// secure makes certain that the archive has a span. It reports false while another node may still write it.
func (a *archiver) secure(ctx context.Context, span uint64) (done bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, spanPatience)
	defer cancel()
	manifest, err := a.archive.Manifest(ctx, firstOf(span))
	absent := errors.Is(err, archive.ErrMissing)
	if absent {
		if mine, err := a.hasTurn(span); !mine {
			return false, err
		}
		if err := a.write(ctx, span); err != nil {
			return false, err
		}
		manifest, err = a.archive.Manifest(ctx, firstOf(span))
	}
	if err == nil {
		err = a.check(ctx, span, manifest)
	}
	if err == nil {
		err = a.index.pin(span, manifest)
	}
	if err != nil {
		return false, err
	}
	a.wrote, a.due = absent, time.Time{}
	a.archived.Store(span + 1)
	return true, nil
}

func (a *archiver) hasTurn(span uint64) (bool, error) {
	if a.rank == 0 || a.wrote && span+1 < a.indexedSpans() {
		return true, nil
	}
	if a.due.IsZero() {
		first, errFirst := a.local.Block(firstOf(span))
		last, errLast := a.local.Block(firstOf(span+1) - 1)
		if err := errors.Join(errFirst, errLast); err != nil {
			return false, err
		}
		lasted := time.Duration(last.GetTimeUnixMs()-first.GetTimeUnixMs()) * time.Millisecond
		wait := time.Duration(a.rank) * min(max(lasted/4, shortestTurn), longestTurn)
		a.due = time.Now().Add(wait)
		// There may be no further block to wake the archiver.
		time.AfterFunc(wait, func() { wake.Raise(a.indexedMore) })
	}
	return time.Now().After(a.due), nil
}

func (a *archiver) write(ctx context.Context, span uint64) error {
	writer, whole := a.archive.Begin(firstOf(span)), newSummary()
	for height := firstOf(span); height < firstOf(span+1); height++ {
		block, err := a.local.Block(height)
		if err != nil {
			return err
		}
		if err := errors.Join(whole.add(block), writer.Add(ctx, block)); err != nil {
			return err
		}
	}
	return writer.Finish(ctx, whole.encode())
}

// check compares an archived span with those of its blocks that this node has.
func (a *archiver) check(ctx context.Context, span uint64, manifest archive.Manifest) error {
	own := newSummary()
	for height := firstOf(span); height < firstOf(span+1); height++ {
		block, err := a.local.Block(height)
		if errors.Is(err, store.ErrNoBlock) {
			continue
		} else if err != nil {
			return err
		}
		kept, err := a.archive.Block(ctx, manifest, height)
		if err != nil {
			return err
		}
		if !alike(block, kept) {
			return fmt.Errorf("the archive has another block %d than this node", height)
		}
		if a.verify != nil && !bytes.Equal(block.GetAttestation(), kept.GetAttestation()) {
			if err := a.verify(kept); err != nil {
				return fmt.Errorf("the archive has another attestation than this node, which does not verify: %w", err)
			}
		}
		if err := errors.Join(own.add(block), a.keepIfNeeded(block)); err != nil {
			return err
		}
	}
	if len(own.timesMs) == SpanBlocks && !bytes.Equal(own.encode(), manifest.Note) {
		return errors.New("the archive has another summary of them than this node")
	}
	return nil
}

// alike compares what every node agrees on. Each has an attestation and timings of its own.
func alike(a, b *ledgerv1.Block) bool {
	theirs := ledger.Sections(b)
	for i, section := range ledger.Sections(a) {
		if !bytes.Equal(*section, *theirs[i]) {
			return false
		}
	}
	return a.GetTimeUnixMs() == b.GetTimeUnixMs() && bytes.Equal(a.GetSeed(), b.GetSeed()) &&
		slices.EqualFunc(a.GetStatements(), b.GetStatements(), bytes.Equal)
}
