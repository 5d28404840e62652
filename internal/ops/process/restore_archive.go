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

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/route"
)

const mendArchive = "check that `archive` is this ledger's, and that the network file and the nodes' keys are the " +
	"latest; then put back what the archive lacks, from its versions, a replica, or its former place if it was " +
	"being moved"

// ErrFormerSet refuses an order for validators that have held office before.
var ErrFormerSet = comet.ErrFormerSet

// inGeneration starts a source that is the archive, and names the ledger's last generation there.
const inGeneration = "archive@"

// isArchive reports whether a source stands for a node's archive, as the empty one does. It refuses another archive,
// since the nodes would go on without its old blocks.
func isArchive(p *process, from string) (bool, error) {
	if strings.HasPrefix(from, inGeneration) {
		from = ""
	}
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

// A reading is where a directory that was made from the archive ends. It was kept if an earlier reading made it.
type reading struct {
	offsite.Rebuilt
	kept bool
}

// rebuild makes a data directory from a node's archive, and fails on a doubt that is of damage. It keeps what it has
// made there earlier, if the archive has gained nothing since.
func rebuild(
	ctx context.Context, p *process, dir string, signed offsite.Signed, options Source, earlier reading,
) (rebuilt reading, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cfg := storedConfig(p)
	if cfg.History, err = historyOf(p); err != nil {
		return rebuilt, err
	}
	roots, err := knownRoots(p)
	if err != nil {
		return rebuilt, err
	}
	refuse := func(err error, next string) (reading, error) {
		if errors.Is(err, archive.ErrUnanswered) {
			next = "nothing shows that the archive lacks anything: mend the way to it, and run this again"
		}
		return rebuilt, hint.Next(fmt.Errorf("the archive at %s: %w", cfg.History.Archive.Location, err), "%s", next)
	}
	reader, err := offsite.Read(ctx, cfg.Site(), p.Verifiers, roots)
	if name, named := strings.CutPrefix(options.From, inGeneration); named && err == nil {
		g, unparsed := generation.Parse(name)
		err = cmp.Or(unparsed, reader.Follow(g))
	}
	if errors.Is(err, offsite.ErrEmpty) && hasSpans(ctx, cfg.History) {
		return refuse(fmt.Errorf("%w, and only its old blocks, as under rules 4 or after the loss of %s.recovery",
			err, p.Ledger.Name), "put that folder back, or name a backup or a node's data; the old blocks may have "+
			"executed calls, so sign no settlement with --no-archive before you have marked those by your own records")
	} else if err != nil {
		return refuse(err, mendArchive)
	}
	if joined := options.joined; !joined.IsZero() && options.Order == nil {
		reader.Join(joined, joined.Height)
	} else if !joined.IsZero() {
		reader.Join(joined, joined.Height-1) // Its base is the block that the order makes.
	}
	if rebuilt = (reading{earlier.Rebuilt, reader.Confirms(earlier.Rebuilt)}); !rebuilt.kept {
		if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
			return rebuilt, err
		}
		var next string
		if rebuilt.Rebuilt, next, err = readWhole(ctx, p, reader, dir, signed, options); err != nil {
			return refuse(err, next)
		}
	}
	if !rebuilt.Generation.IsZero() {
		err = generation.Write(vfs.Default, dir, rebuilt.Generation)
	}
	if !cfg.History.OffSite {
		rebuilt.Doubt = cmp.Or(rebuilt.Doubt, offsite.ErrNotOffSite)
	}
	return rebuilt, err
}

// readWhole gives an empty directory the state and the history. With an error, it says what to do next.
func readWhole(
	ctx context.Context, p *process, reader *offsite.Reader, dir string, signed offsite.Signed, options Source,
) (_ offsite.Rebuilt, next string, _ error) {
	next = mendArchive
	path := filepath.Join(dir, filepath.Dir(storeLock))
	rebuilt, err := reader.RebuildThen(path, signed, func(rebuilt offsite.Rebuilt, blocks *store.Store) error {
		// An order's validators have yet to take office, and it names those that it replaces.
		if !rebuilt.Current && options.Order == nil {
			return fmt.Errorf("it ends at block %d, before the validators that this machine knows took office or "+
				"after they had left it", rebuilt.Height)
		}
		if next += "; only if that cannot be done, add --accept-loss"; rebuilt.IsDamaged() && !options.AcceptLoss {
			return rebuilt.Doubt
		}
		return withHistory(p, dir, blocks, func(past *history.History) error {
			return joinHistory(ctx, p, past, blocks, reader, options)
		})
	})
	if options.joined.Rehearsal && archive.IsLoss(err) {
		next = "the real validators delete what their later checkpoints replace, so give this command a copy of the " +
			"first machine's data directory"
	} else if errors.Is(err, offsite.ErrWhichGeneration) {
		next = "bring the latest network file and keys; if a rehearsal or a faulty node has made the later " +
			"generation, name the true one by giving " + inGeneration + "GENERATION in place of a directory"
	}
	return rebuilt, next, err
}

// hasSpans reports whether the archive gives any old block of the ledger.
func hasSpans(ctx context.Context, past history.Config) bool {
	for _, err := range past.Archived(ctx, 0) {
		if err == nil {
			return true
		}
	}
	return false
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

// withHistory opens the history of a data directory that no node is using, with a node's archive.
func withHistory(p *process, dir string, blocks *store.Store, use func(*history.History) error) error {
	config, err := historyOf(p)
	if err != nil {
		return err
	}
	past, err := openIdle(p, config, dir, blocks)
	if err != nil {
		return err
	}
	defer past.Close()
	return use(past)
}

func openIdle(p *process, config history.Config, dir string, blocks *store.Store) (*history.History, error) {
	config.IndexDir = filepath.Join(dir, filepath.Base(config.IndexDir))
	config.NotesDir = filepath.Join(dir, filepath.Base(config.NotesDir))
	return history.OpenIdle(config, blocks, cmp.Or(p.Logger, slog.Default()))
}
