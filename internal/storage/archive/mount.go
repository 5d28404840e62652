package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// A landmark is a directory in which the archive has been seen, and one of the ledger's folders there.
type landmark struct {
	dir    fs.FileInfo
	folder string
}

// openRoot opens the directory for work on the objects whose names begin so. It refuses a bare mount point.
func (d directory) openRoot(name string) (*os.Root, error) {
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return nil, err
	}
	folder, _, _ := strings.Cut(name, "/")
	if err := d.recognize(root, folder); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

// recognize fails if another directory has taken the place of the known one, and lacks the ledger's folders.
func (d directory) recognize(root *os.Root, folder string) error {
	known := d.known.Load()
	dir, err := root.Stat(".")
	if err != nil || known != nil && os.SameFile(dir, known.dir) {
		return err
	}
	if _, err = root.Lstat(folder); err != nil && known != nil {
		folder = known.folder
		_, err = root.Lstat(folder)
	}
	switch {
	case err == nil:
		d.known.Store(&landmark{dir, folder})
	case known == nil:
		return nil // A new archive has no folder yet.
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is another directory than before, and has no folder %s: mount the archive again, or "+
			"if it is lost for good, make that folder and then restart the nodes one at a time", d.path, folder)
	}
	return err
}
