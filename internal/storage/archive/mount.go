package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

// A landmark is a directory in which the archive has been seen, and one of the ledger's folders there.
type landmark struct {
	Path string `json:"path"`
	// Inode names the device too.
	Inode  string `json:"inode"`
	Folder string `json:"folder"`
}

// noting is held while a landmark is stored, since a node opens its archive more than once.
var noting sync.Mutex

// notedIn returns the directory with a landmark that outlasts the process, in a file that is not in the archive.
func (d directory) notedIn(file string) (directory, error) {
	d.note = file
	var noted landmark
	stored, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(stored, &noted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return d, fmt.Errorf("read %s, which you can delete while the archive is mounted: %w", file, err)
	}
	if noted.Path == d.path {
		d.known.Store(&noted)
	}
	return d, nil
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
	if err != nil {
		return err
	}
	stat := dir.Sys().(*syscall.Stat_t)
	inode := fmt.Sprint(stat.Dev, ":", stat.Ino)
	if known != nil && known.Inode == inode {
		return nil
	}
	if _, err = root.Lstat(folder); err != nil && known != nil {
		folder = known.Folder
		_, err = root.Lstat(folder)
	}
	switch {
	case err == nil:
		d.learn(&landmark{d.path, inode, folder})
	case known == nil:
		return nil // A new archive has no folder yet.
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is another directory than before, and has no folder %s: mount the archive again, or "+
			"if it is lost for good, make that folder and then restart the nodes one at a time", d.path, folder)
	}
	return err
}

func (d directory) learn(seen *landmark) {
	if d.known.Store(seen); d.note == "" {
		return
	}
	noting.Lock()
	defer noting.Unlock()
	encoded, _ := json.Marshal(seen) // Strings always marshal.
	// A full disk must not keep blocks from the archive. An earlier note still guards it, and the next run tries again.
	_ = files.Replace(vfs.Default, d.note, encoded)
}
