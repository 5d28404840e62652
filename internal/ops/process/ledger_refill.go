package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/route"
)

// An empty node reads the archive into one folder of its data directory. That becomes the other once the engine has
// ended for it, so a crash leaves the node either empty or whole.
const refillingDir, refilledDir = "refilling", "refilled"

// refill is a comet.Config's.
func (p *process) refill(ctx context.Context, site offsite.Site, known comet.Refill) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, err := offsite.Read(ctx, site, p.Verifiers, []route.TrustRoot{known.InOffice})
	if err != nil {
		return err
	}
	last, err := reader.FollowInOffice()
	if err != nil {
		return err
	}
	// A recovery that is under way has stopped that generation, and its nodes are in one that has yet to begin.
	reach, isShared := known.Reaches[last]
	if stop, err := site.StopOf(ctx, last); stop != nil {
		return stop
	} else if err != nil {
		return err
	} else if !isShared {
		return fmt.Errorf("no other node is in its last generation, which is %s", last)
	}
	dir := filepath.Join(p.Layout.NodeData(p.Name), refillingDir)
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	unsigned := func(uint64, route.Hash) bool { return false }
	rebuilt, _, err := readWhole(ctx, p, reader, dir, unsigned, Source{SkipHistory: true})
	if err == nil && rebuilt.Height > reach {
		err = fmt.Errorf("it has block %d, and no node has the votes for that: stop the nodes, and run "+
			"`ferry restore %s`", rebuilt.Height, p.Ledger.Name)
	}
	if err == nil && !last.IsZero() {
		err = generation.Write(vfs.Default, dir, last)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	return identity.SyncDir(dir)
}

// keepRefill follows comet.ErrRefilled.
func keepRefill(data string) error {
	return errors.Join(os.Rename(filepath.Join(data, refillingDir), filepath.Join(data, refilledDir)),
		identity.SyncDir(data))
}

// installRefill comes before a node's store is opened. It may be repeated after a crash.
func installRefill(data string) error {
	if err := os.RemoveAll(filepath.Join(data, refillingDir)); err != nil {
		return err
	}
	refilled := filepath.Join(data, refilledDir)
	err := eachDatum(refilled, func(name string) error {
		if err := os.RemoveAll(filepath.Join(data, name)); err != nil {
			return err
		}
		return os.Rename(filepath.Join(refilled, name), filepath.Join(data, name))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("take up the data that was read from the archive: %w", err)
	}
	return errors.Join(os.Remove(refilled), identity.SyncDir(data))
}
