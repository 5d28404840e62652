package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
)

// Backup makes a directory a checked copy of a running CometBFT ledger, or brings an earlier copy up to date. It acts
// as one of this machine's nodes would with a new disk, and touches none of that node's files.
func Backup(
	ctx context.Context, config Config, network *netfile.Network, l *netfile.Ledger, dir string,
) (_ *comet.Copied, err error) {
	if !l.Traits().Consensus {
		return nil, hint.Next(fmt.Errorf("ledger %s does not run on CometBFT", l.Name),
			"stop its node, and copy its data directory")
	}
	local, err := localNodes(config, network, l, new(Nodes))
	if err != nil {
		return nil, err
	}
	p := local[0]
	cfg := storedConfig(p)
	cfg.DataDir, cfg.Nodes, cfg.Key = dir, cometNodes(p.place()), p.PrivateKey
	cfg.Origin, cfg.Logger = light.OriginOf(network.Name, l).KeptIn(p.Layout), cmp.Or(p.Logger, slog.Default())
	defer func() { err = errors.Join(err, handDirBack(dir)) }()
	if err := checkBackupDir(cfg, local); err != nil {
		return nil, hint.Next(err, "name a new or empty directory, or an earlier backup of %s", l.Name)
	}
	cfg.History, _ = historyOf(p) // fillFromArchive says why there is no archive.
	copied, err := comet.Backup(ctx, cfg, func(blocks *store.Store, isLost func(uint64) bool) {
		fillFromArchive(ctx, p, blocks, isLost)
	})
	if err == nil {
		p.learnMembers(copied.Registry)
		err = backUpSightings(ctx, p, dir)
	}
	return copied, hint.Next(err, "the backup is not complete; see that `ferry doctor` finds the ledger sound, and "+
		"run this again, in a new directory if this one is damaged or of another history")
}

func checkBackupDir(cfg comet.Config, local []*process) error {
	dir := cfg.DataDir
	if slices.ContainsFunc(local, func(p *process) bool { return isSameDir(p.Layout.NodeData(p.Name), dir) }) {
		return fmt.Errorf("%s is a node's own data directory", dir)
	}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(dir, 0o700)
	} else if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "lost+found" })
	if len(entries) > 0 && !netfile.Has(filepath.Join(dir, filepath.Dir(storeLock))) {
		return fmt.Errorf("%s has other files", dir)
	}
	_, err = comet.ReachOf(cfg)
	return err
}

// fillFromArchive adds the old blocks that the archive has, since the nodes may have let go of them. It leaves the rest
// to the nodes, as it does all of them if it cannot read the archive.
func fillFromArchive(ctx context.Context, p *process, blocks *store.Store, isLost func(height uint64) bool) {
	config, err := historyOf(p)
	if err == nil && config.Archive == nil {
		return
	}
	var past *history.History
	if config.IndexDir, config.NotesDir, config.Siblings = "", "", nil; err == nil {
		past, err = history.OpenIdle(config, blocks, slog.New(slog.DiscardHandler))
	}
	if err != nil {
		slog.Warn("cannot read the archive, so the nodes must have every block", "error", err)
		return
	}
	defer past.Close()
	for first, last, found := blocks.Gap(); found; first, last, found = blocks.Gap() {
		records := past.Found(ctx, first, last)
		if len(records) == 0 && isLost(first) {
			records = append(records, store.Hole(first))
		}
		if len(records) == 0 || blocks.Backfill(records) != nil {
			return
		}
	}
}
