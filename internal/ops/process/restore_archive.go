package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/route"
)

// spansAtOnce is how many of the archive's spans are checked together.
const spansAtOnce = 8

const mendArchive = "check that `archive` is this ledger's, and that the network file and the nodes' keys are the " +
	"latest; then put back what the archive lacks, from its versions or a replica"

// isArchive reports whether a source stands for a node's archive, as the empty one does. It refuses another archive,
// since the nodes would go on without its old blocks.
func isArchive(p *process, from string) (bool, error) {
	p, err := p.withArchive()
	if err != nil && (from == "" || strings.Contains(from, "://")) {
		return false, err
	} else if err != nil {
		return false, nil //nolint:nilerr // A data directory needs no archive.
	}
	place := p.Ledger.Archive
	switch {
	case place != "" && (from == "" || from == place || isSameDir(from, p.Layout.ArchiveDir(p.Ledger))):
		return true, nil
	case from == "":
		return false, hint.Next(fmt.Errorf("ledger %s has no archive in %s", p.Ledger.Name, p.Layout.File),
			"name a data directory or a backup")
	case strings.Contains(from, "://"):
		return false, hint.Next(fmt.Errorf("that bucket is not the archive of ledger %s", p.Ledger.Name),
			"make it the ledger's `archive` in %s first", p.Layout.File)
	}
	return false, nil
}

// rebuild makes a data directory from a node's archive. Its doubt is an offsite.Rebuilt's, unless that is of damage,
// which fails it.
func rebuild(ctx context.Context, p *process, dir string, signed offsite.Signed, options Source) (doubt, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cfg := storedConfig(p)
	if cfg.History, err = historyOf(p); err != nil {
		return nil, err
	}
	roots, err := knownRoots(p)
	if err := errors.Join(err, os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	if order := options.Order; order != nil && len(roots) > 1 {
		roots = slices.DeleteFunc(roots, seatedBy(p, order).Equal) // They have yet to take office.
	}
	refuse := func(err error, next string) error {
		return hint.Next(fmt.Errorf("the archive at %s: %w", cfg.History.Archive.Location, err), "%s", next)
	}
	reader, err := offsite.Read(ctx, cfg.Site(), p.Verifiers, roots)
	if err != nil {
		return nil, refuse(err, mendArchive)
	}
	rebuilt, err := reader.Rebuild(filepath.Join(dir, filepath.Dir(storeLock)), signed)
	if err != nil {
		return nil, refuse(err, mendArchive)
	}
	const orAccept = "; only if that cannot be done, add --accept-loss"
	if rebuilt.Doubt != nil && !errors.Is(rebuilt.Doubt, offsite.ErrNotOffSite) && !options.AcceptLoss {
		return nil, refuse(rebuilt.Doubt, mendArchive+orAccept)
	}
	if err := joinHistory(ctx, p, dir, reader, options); err != nil {
		return nil, refuse(err, mendArchive+orAccept)
	}
	if !rebuilt.Generation.IsZero() {
		err = generation.Write(vfs.Default, dir, rebuilt.Generation)
	}
	if !cfg.History.OffSite {
		return cmp.Or(rebuilt.Doubt, offsite.ErrNotOffSite), err
	}
	return rebuilt.Doubt, err
}

// knownRoots lists the network file's sets of validators, and last the one that the machine last saw in office.
func knownRoots(p *process) ([]route.TrustRoot, error) {
	origin := light.OriginOf(p.Network.Name, p.Ledger).KeptIn(p.Layout)
	anchor, err := origin.Anchor()
	if anchor.Root.Equal(origin.Roots[len(origin.Roots)-1]) {
		return origin.Roots, err
	}
	return append(slices.Clone(origin.Roots), anchor.Root), err
}

// withHistory opens the blocks of a data directory that no node is using, with a node's archive.
func withHistory(p *process, dir string, use func(*history.History, *store.Store) error) (err error) {
	config, err := historyOf(p)
	if err != nil {
		return err
	}
	blocks, err := openBlocks(dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	past, err := openIdle(p, config, dir, blocks)
	if err != nil {
		return err
	}
	defer past.Close()
	return use(past, blocks)
}

func openIdle(p *process, config history.Config, dir string, blocks *store.Store) (*history.History, error) {
	config.IndexDir = filepath.Join(dir, filepath.Base(config.IndexDir))
	config.NotesDir = filepath.Join(dir, filepath.Base(config.NotesDir))
	return history.OpenIdle(config, blocks, cmp.Or(p.Logger, slog.Default()))
}

// joinHistory closes the gap before a checkpoint. It leaves to the archive the spans that are there, and takes the
// later blocks from their copies.
func joinHistory(ctx context.Context, p *process, dir string, reader *offsite.Reader, options Source) error {
	return withHistory(p, dir, func(past *history.History, blocks *store.Store) error {
		_, last, found := blocks.Gap()
		if !found {
			return nil
		}
		archived, damage := findArchived(ctx, past, last, options)
		if err := cmp.Or(damage, past.Cover(archived)); err != nil {
			return err
		}
		err := fillFromCopies(ctx, past, blocks, reader)
		if archive.IsLoss(err) && options.AcceptLoss {
			return past.Cover(last)
		}
		return err
	})
}

// findArchived returns the end of the last span, up to a height, that the archive has whole. It fails if an earlier
// span is damaged.
func findArchived(ctx context.Context, past *history.History, last uint64, options Source) (uint64, error) {
	check := func(span uint64) error { return past.CheckArchived(ctx, catalog.FirstOf(span), catalog.LastOf(span)) }
	spans := last / catalog.SpanBlocks
	for ; spans > 0; spans-- {
		if err := check(spans - 1); err == nil {
			break
		} else if !archive.IsLoss(err) {
			return 0, err
		}
	}
	if options.SkipHistory || options.AcceptLoss {
		return spans * catalog.SpanBlocks, nil
	}
	// A span that failed its turn is archived after later ones. Its blocks still have their copies.
	lacking := make([]bool, spans)
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(spansAtOnce)
	for span := uint64(0); span+1 < spans && checking.Err() == nil; span++ {
		checks.Go(func() error {
			err := check(span)
			if lacking[span] = archive.IsLoss(err); lacking[span] {
				return nil
			}
			return err
		})
	}
	err := cmp.Or(checks.Wait(), ctx.Err())
	if first := slices.Index(lacking, true); first >= 0 {
		spans = uint64(first)
	}
	return spans * catalog.SpanBlocks, err
}

// fillFromCopies proves each block by its attestation, and all of them by the block that follows the gap.
func fillFromCopies(
	ctx context.Context, past *history.History, blocks *store.Store, reader *offsite.Reader,
) (err error) {
	first, last, found := blocks.Gap()
	if !found {
		return nil
	}
	var before *ledgerv1.Block
	if first > 1 {
		if before, err = past.Block(ctx, first-1); err != nil {
			return err
		}
	}
	var records []*ledgerv1.Block
	for height := first; height <= last; height++ {
		if before, err = reader.Record(height, before); err != nil {
			span := catalog.SpanOf(height)
			return errors.Join(past.CheckArchived(ctx, height, min(catalog.LastOf(span), last)), err)
		}
		if records = append(records, before); len(records) == blocksAtOnce || height == last {
			if err := blocks.Backfill(records); err != nil {
				return err
			}
			records = nil
		}
	}
	next, err := blocks.Block(last + 1)
	if err != nil {
		return err
	}
	return catchup.Follows(before, next)
}
