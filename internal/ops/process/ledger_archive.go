package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/files"
)

// A node goes by its own note of the archive. The network file gives it its first. Once the ledger is bound to a
// bucket, only the admins, a recovery or the word of the other nodes change that note. See journal/bound-fence.md.

// toldFile has that note.
const toldFile = "archive.json"

// archiveNote is the content of a toldFile.
type archiveNote struct {
	directory.Archive
	// Heeded has the network file's settings that the note has taken into account. Only other ones are news.
	Heeded directory.Settings `json:"heeded,omitzero"`
	// Generation is the number of that in which the node last started.
	Generation uint64 `json:"generation,omitempty"`
}

func settingsOf(l *netfile.Ledger) directory.Settings {
	return directory.Settings{Place: l.Archive, Versioned: l.ArchiveVersioned, OffSite: l.OffSite}
}

// isNews reports whether a network file names an archive that the note has yet to take into account. No place that a
// bound ledger has left is news, since a file that names it is only old.
func (n archiveNote) isNews(file directory.Settings) bool {
	isNamed := file.Place != "" && file.Place != netfile.WithheldArchive
	return isNamed && file != n.Heeded && (!n.Bound || !slices.Contains(n.Left, file.Place))
}

// isContradictedBy reports whether a network file would take a bound ledger elsewhere.
func (n archiveNote) isContradictedBy(file directory.Settings) bool {
	return n.Bound && n.isNews(file) && file.Place != n.Place
}

// with returns the note once it has taken a network file into account. recovers says that the file is a recovery's,
// which may go on with a copy of the bucket.
func (n archiveNote) with(file directory.Settings, recovers bool) archiveNote {
	switch {
	case file.Place == "" && !n.OffSite:
		n.Settings = file
	case !n.isNews(file), n.isContradictedBy(file) && !recovers:
	case n.Bound:
		n.Heeded, file.OffSite = file, true
		n.Bound = file.Place == n.Place // The engine binds another place, if that is a bucket.
		n.Archive = n.MovedTo(file)
	default:
		n.Heeded, n.Settings = file, file
	}
	return n
}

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
		err = errors.Join(err, p.keepArchive(archiveNote{Archive: directory.Archive{Settings: settingsOf(l)}}))
	}
	return err
}

func (n archiveNote) encode() []byte {
	encoded, _ := json.Marshal(n) // It has only text, numbers and flags.
	return encoded
}

func (p *process) keepArchive(note archiveNote) error {
	return files.Replace(vfs.Default, filepath.Join(p.Layout.NodeState(p.Name), toldFile), note.encode())
}

// notedArchive returns the zero note if the node has none.
func (p *process) notedArchive() (note archiveNote, has bool, _ error) {
	kept, err := os.ReadFile(p.archiveFile())
	if errors.Is(err, fs.ErrNotExist) {
		return note, false, nil
	} else if err == nil {
		err = json.Unmarshal(kept, &note)
	}
	if err != nil {
		return note, false, hint.Next(fmt.Errorf("read %s: %w", p.archiveFile(), err), copyTheNote)
	}
	return note, true, nil
}

const copyTheNote = "copy archive.json from the kit of any of its nodes"

// settleArchive brings a starting node's note up to date with its network file.
func (p *process) settleArchive() error {
	before, has, err := p.notedArchive()
	file, generation := settingsOf(p.Ledger), storedGeneration(p).Number
	if err != nil || !has && !file.OffSite || file.Place == "" && !before.OffSite {
		return err
	}
	note := before.with(file, generation > before.Generation)
	switch note.Generation = generation; {
	case note.isContradictedBy(file), note.Bound && before.isNews(file) && !file.OffSite:
		p.Logger.Warn("the ledger keeps its bucket and its off-site blocks, whatever the network file says; " +
			"`ferry admin archive` moves it")
	case note.Place != before.Place && before.Bound:
		note.Edition = max(note.Edition, generation<<editionBits)
	case note.Place != before.Place && before.OffSite && !note.OffSite:
		return hint.Next(fmt.Errorf("%s moves the archive of %s, and lacks the `off_site` that the ledger has had",
			p.Layout.File, p.Ledger.Name),
			"add `off_site = true` beside `archive`; only to do without off-site blocks, delete %s", p.archiveFile())
	}
	if slices.Equal(note.encode(), before.encode()) {
		return nil
	}
	return p.keepArchive(note)
}

// editionBits puts a recovery's place after every move of the generations before, though its kit may know of none.
const editionBits = 32

// withArchive returns the node with the archive that it goes by. A command takes the network file for a recovery's.
func (p *process) withArchive() (*process, error) {
	note, has, err := p.notedArchive()
	if err != nil {
		return nil, err
	} else if !has && p.Ledger.Archive == netfile.WithheldArchive {
		return nil, hint.Next(fmt.Errorf("no other node has said where the archive of %s is", p.Ledger.Name),
			copyTheNote+", or set `archive`, `archive_versioned` and `off_site` in %s", p.Layout.File)
	}
	return p.at(note.with(settingsOf(p.Ledger), p.Listener == nil).Settings), nil
}

// HasArchive reports whether the network file or the note of a node on this machine gives a ledger one. A note that
// cannot be read counts, so that whoever goes on to the archive says why.
func HasArchive(layout netfile.Layout, l *netfile.Ledger) bool {
	return l.Archive != "" || slices.ContainsFunc(l.Nodes, func(node netfile.Node) bool {
		p := &process{Config: Config{Layout: layout}}
		p.Name = node.Name
		note, _, err := p.notedArchive()
		return err != nil || note.with(settingsOf(l), true).Place != ""
	})
}

// at returns the node as it would be if its network file had some settings.
func (p *process) at(archive directory.Settings) *process {
	next, l := *p, *p.Ledger
	next.Ledger, l.Archive, l.ArchiveVersioned, l.OffSite = &l, archive.Place, archive.Versioned, archive.OffSite
	return &next
}
