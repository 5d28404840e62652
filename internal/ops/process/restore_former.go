package process

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/ops/directory"
)

// formerWithin is how long a recovery waits for each of two archives, either of which may be lost for good.
const formerWithin = 5 * time.Second

// heedFormerPlace comes before a recovery reads the archive. A network file that names a place which the ledger has
// left is usually just old. If the gates show that the place has the ledger again, the note forgets having left it, so
// that the file counts as one that names any other copy.
func (p *process) heedFormerPlace(ctx context.Context) error {
	note, _, err := p.notedArchive()
	file := settingsOf(p.Ledger)
	if err != nil || !note.Bound || !slices.Contains(note.Left, file.Place) {
		return nil //nolint:nilerr // Whatever needs the note reports that.
	}
	if !p.hasReturned(ctx, file, note) {
		return nil
	}
	note.Left = slices.DeleteFunc(note.Left, func(place string) bool { return place == file.Place })
	note.Heeded = directory.Settings{}
	return p.keepArchive(note)
}

func (p *process) hasReturned(ctx context.Context, to directory.Settings, note archiveNote) bool {
	former, unnamed := p.at(to).openSite()
	noted, err := p.at(note.Settings).openSite()
	if unnamed != nil || err != nil {
		return false
	}
	copying, stopCopying := context.WithTimeout(ctx, formerWithin)
	defer stopCopying()
	if former.IsCopyOf(copying, noted) {
		return true
	}
	leaving, stopLeaving := context.WithTimeout(ctx, formerWithin)
	defer stopLeaving()
	return noted.WasLeftFor(leaving, former, note.Edition)
}
