//go:build unix

package netfile

import (
	"io/fs"
	"path/filepath"

	"github.com/google/renameio/v2"

	"tidewater.example/ferry/internal/network/identity"
)

// replaceAs gives the new file the mode of the old, and its owner and group as far as this user may. If there
// is no old, it has the given mode, and the directory's owner and group.
func replaceAs(path string, content []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithStaticPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // A temporary file that stays is never read.
	ownedLike := path
	if !Has(path) {
		ownedLike = filepath.Dir(path)
	}
	if err := identity.Inherit(file.File, ownedLike); err != nil {
		return err
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
