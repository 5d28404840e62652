package sites_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// addMissing gives a directory the files of another, and replaces none.
func addMissing(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if target := to + strings.TrimPrefix(path, from); err == nil && entry.IsDir() {
			err = os.Mkdir(target, 0o700)
		} else if err == nil {
			err = os.Link(path, target)
		}
		if errors.Is(err, fs.ErrExist) {
			return nil
		}
		return err
	})
}

// Each validator writes to one place, so halfway through a move neither has the whole ledger.
func TestALedgerThatIsLostDuringAMoveComesBackFromBothPlaces(t *testing.T) {
	e := newEstate(t)
	e.comeBack()
	e.call()
	former := e.archive
	e.archive += "-moved"
	e.Must(os.Mkdir(e.archive, 0o700))
	for _, m := range e.machines[:2] {
		m.Stop(m.node)
		e.setArchive(m.Layout)
		m.Start()
		e.call()
	}
	e.loseSite()
	e.setArchive(e.Layout)
	e.handOutFile()
	e.Must(addMissing(former, e.archive))
	e.restore("--old-validators-gone") // Two of them read their gates at the former place.
	e.check()
}
