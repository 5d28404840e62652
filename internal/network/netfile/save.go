package netfile

import (
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/ferry/internal/network/identity"
)

const publicMode = 0o644

// Save returns once a file that an operator has named durably has this content. A crash leaves the old content or the
// new. It keeps the mode and owner of a file that it replaces, and any symbolic link to it. A pipe or a device is
// written to.
func Save(path string, content []byte, mode fs.FileMode) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, mode)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := replaceAs(path, content, mode); err != nil {
		return err
	}
	return identity.SyncDir(filepath.Dir(path))
}

func replace(path string, content []byte) error { return replaceAs(path, content, publicMode) }
