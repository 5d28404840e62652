package process

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/offsite"
)

// A recovery from a node's data gives up nothing that the archive has, unless its operator says so.

// readArchive lends a Reader, unless the ledger has no archive or that has nothing.
func readArchive(ctx context.Context, p *process, use func(*offsite.Reader) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cfg := storedConfig(p)
	if cfg.History, err = historyOf(p); err != nil || cfg.History.Archive == nil {
		return err
	}
	roots, err := knownRoots(p)
	if err != nil {
		return err
	}
	site := cfg.Site()
	site.Gapless = cfg.History.OffSite
	reader, err := offsite.Read(ctx, site, p.Verifiers, roots)
	if errors.Is(err, offsite.ErrEmpty) {
		return nil
	} else if err != nil {
		return fmt.Errorf("the archive cannot be read: %w", err)
	}
	return use(reader)
}

// checkNoLater fails unless the archive shows that it has no block after some data.
func checkNoLater(ctx context.Context, p *process, data comet.End) error {
	return readArchive(ctx, p, func(reader *offsite.Reader) error {
		later, err := reader.Later(max(data.Height, data.Generation.Height), data.Generation)
		if later > 0 {
			return fmt.Errorf("this data ends at block %d, and the archive has block %d", data.Height, later)
		} else if err != nil {
			return fmt.Errorf("this data ends at block %d, and the archive may have later ones: %w", data.Height, err)
		}
		return nil
	})
}

// checkNoRival fails if the archive ends with another block than a directory has at that height. Nodes that went on
// from old data have made such a block, and were kept from signing it.
func checkNoRival(ctx context.Context, p *process, dir string, data comet.End) error {
	if data.Reseated {
		return nil // An order's block takes the place of one that stopped validators may have begun.
	}
	return readArchive(ctx, p, func(reader *offsite.Reader) error {
		last, err := reader.LastNear(data.Height, data.Generation)
		if err != nil || last.Height == 0 {
			return err
		}
		cfg := storedConfig(p)
		cfg.DataDir = dir
		if isRival, err := comet.IsRivalOf(cfg, last); !isRival {
			return err
		}
		return fmt.Errorf("the archive has another block %d than this data", last.Height)
	})
}
