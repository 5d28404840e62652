package process

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/history"
)

const landmarkFile = "archive-seen.json"

// historyOf says where a node keeps its index, and opens its ledger's archive if there is one.
func historyOf(p *process) (history.Config, error) {
	p, err := p.withArchive()
	if err != nil {
		return history.Config{}, err
	}
	return p.openHistory()
}

// openSite is openHistory for the archive's gates and off-site blocks.
func (p *process) openSite() (_ offsite.Site, err error) {
	cfg := storedConfig(p)
	if cfg.History, err = p.openHistory(); err != nil {
		return offsite.Site{}, err
	}
	return cfg.Site(), nil
}

// openHistory is historyOf for a process whose ledger has the settings that are to be used.
func (p *process) openHistory() (_ history.Config, err error) {
	data := p.Layout.NodeData(p.Name)
	config := history.Config{
		IndexDir: filepath.Join(data, "index"), NotesDir: filepath.Join(data, "pins"),
		Rank:  func() int { return p.place().Index },
		Place: p.Ledger.Archive, Versioned: p.Ledger.ArchiveVersioned, OffSite: p.Ledger.OffSite,
		Siblings: siblingsOf(p), Key: p.PrivateKey, Follows: catchup.Follows,
	}
	if p.Ledger.Archive == "" {
		return config, nil
	}
	place := archive.Config{Network: p.Network.Name, Ledger: p.Ledger.Name, Key: p.PrivateKey}
	if place.Rehearsal = p.archiveRehearsal(); p.Listener != nil {
		place.Note = filepath.Join(p.Layout.NodeState(p.Name), landmarkFile)
	}
	place.Bucket, _ = p.Ledger.ArchiveURL() // The file was checked when it was loaded.
	if err := p.chooseStore(&place); err != nil {
		return config, err
	}
	for _, node := range p.place().Ledger.Nodes {
		place.Nodes = append(place.Nodes, node.Key)
	}
	if place.Dir, err = filepath.Abs(p.Layout.ArchiveDir(p.Ledger)); err != nil {
		return config, err
	}
	place.Secret, err = identity.LoadToken(p.Layout.ArchiveKey(p.Name))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		config.Archive, err = archive.Open(place)
	}
	if err != nil {
		return config, hint.Next(fmt.Errorf("the archive of ledger %s: %w", p.Ledger.Name, err),
			"see docs/operate/bucket.md")
	}
	if p.Listener == nil {
		config.Archive = config.Archive.Whole()
	}
	return config, nil
}

// chooseStore gives a node its own, if the ledger has several. A command reads them all, and needs none of its own.
func (p *process) chooseStore(place *archive.Config) error {
	stores, err := p.Ledger.Stores()
	hasOwn := stores == nil || p.Listener == nil
	for _, store := range stores {
		if place.Stores = append(place.Stores, store.Bucket.String()); store.Node == p.Name {
			place.Bucket, hasOwn = store.Bucket, true
		}
	}
	if !hasOwn {
		return hint.Next(fmt.Errorf("the archive of ledger %s has no store for %s", p.Ledger.Name, p.Name),
			"add %s=BUCKET to the list with `ferry admin archive`", p.Name)
	}
	return err
}
