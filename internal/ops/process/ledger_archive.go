package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/transport/wake"
)

// askArchiveEvery is short, since the other nodes refuse only until they have heard that this one is listed.
const askArchiveEvery = 250 * time.Millisecond

// toldFile has what a node has been told of its archive.
const toldFile = "archive.json"

// archiveFile is the one in the node's state, or else the one that came with its keys, which may be read-only.
func (p *process) archiveFile() string {
	kept := filepath.Join(p.Layout.NodeState(p.Name), toldFile)
	if _, err := os.Lstat(kept); errors.Is(err, fs.ErrNotExist) {
		return filepath.Join(p.Layout.ProcessKeys(p.Name), toldFile)
	}
	return kept
}

// TellArchive gives each node of a new ledger its archive, which the network file is to withhold.
func TellArchive(layout netfile.Layout, l *netfile.Ledger) (err error) {
	for _, node := range l.Nodes {
		p := &process{Config: Config{Layout: layout}}
		p.Name = node.Name
		err = errors.Join(err, p.keepArchive(directory.Archive{Place: l.Archive, OffSite: l.OffSite}))
	}
	return err
}

func (p *process) keepArchive(archive directory.Archive) error {
	encoded, _ := json.Marshal(archive) // a string and flags
	return files.Replace(vfs.Default, filepath.Join(p.Layout.NodeState(p.Name), toldFile), encoded)
}

func (p *process) toldArchive() (archive directory.Archive, err error) {
	kept, err := os.ReadFile(p.archiveFile())
	if err == nil {
		err = json.Unmarshal(kept, &archive)
	}
	return archive, err
}

// followMove keeps the place to which the network file has moved a node's archive. The file's settings replace all that
// the node was told, so this refuses a move that would also end off-site blocks.
func (p *process) followMove() error {
	l := p.Ledger
	told, err := p.toldArchive()
	isMove := err == nil && l.Archive != told.Place && l.Archive != "" && l.Archive != netfile.WithheldArchive
	if !isMove {
		return nil
	}
	if told.OffSite && !l.OffSite {
		return hint.Next(fmt.Errorf("%s moves the archive of %s, and lacks the `off_site` that the ledger has had",
			p.Layout.File, l.Name),
			"add `off_site = true` beside `archive`; only to do without off-site blocks, delete %s", p.archiveFile())
	}
	return p.keepArchive(directory.Archive{Place: l.Archive, Versioned: l.ArchiveVersioned, OffSite: l.OffSite})
}

// learnArchive asks the other nodes where the archive is, if the network file withholds that. It keeps their answer,
// so that the node can later start without them.
func (p *process) learnArchive(ctx context.Context) error {
	if p.Ledger.Archive != netfile.WithheldArchive || netfile.Has(p.archiveFile()) || len(p.Ledger.Nodes) == 1 {
		return p.followMove()
	}
	own := directory.Of(p.Network, p.Ledger).KeptIn(p.Layout)
	own.Held = comet.KeysIn(p.Layout.SigningKeys(p.Ledger, p.Index))
	for warned := time.Now(); ctx.Err() == nil; wake.Sleep(ctx, askArchiveEvery) {
		place := p.place()
		own.Nodes = slices.Delete(slices.Clone(place.Ledger.Nodes), place.Index, place.Index+1)
		archive, err := directory.AskArchive(ctx, own, p.PrivateKey)
		if archive.Place == netfile.WithheldArchive {
			err = errors.New("they do not list this node yet")
		}
		if err == nil {
			return p.keepArchive(archive)
		}
		if time.Since(warned) > 10*time.Second {
			warned = time.Now()
			p.Logger.Warn("waiting for the other nodes to say where the archive is; or set `archive` in the network "+
				"file, and restart this one", "error", err)
		}
	}
	return ctx.Err()
}

// withArchive returns the node with the archive that it has learnt, if its network file withholds that.
func (p *process) withArchive() (*process, error) {
	if p.Ledger.Archive != netfile.WithheldArchive {
		return p, nil
	}
	archive, err := p.toldArchive()
	if err != nil {
		return nil, hint.Next(fmt.Errorf("no other node has said where the archive of %s is: %w", p.Ledger.Name, err),
			"copy archive.json from the kit of any of its nodes, or set `archive`, `archive_versioned` and `off_site` "+
				"in %s", p.Layout.File)
	}
	next, l := *p, *p.Ledger
	next.Ledger, l.Archive, l.ArchiveVersioned, l.OffSite = &l, archive.Place, archive.Versioned, archive.OffSite
	return &next, nil
}
