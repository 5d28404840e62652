package generation

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

// File has a generation's name. A node has one beside its watermark and one in its data, since either directory may be
// lost or put back without the other.
const File = "generation"

// Read returns the generation of a directory, which is zero if it has no File.
func Read(disk vfs.FS, dir string) (g Generation, _ error) {
	path := disk.PathJoin(dir, File)
	name, err := files.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return g, nil
	}
	if err == nil {
		g, err = Parse(strings.TrimSpace(string(name)))
	}
	if err != nil {
		return g, fmt.Errorf("read %s: %w", path, err)
	}
	return g, nil
}

// Write returns once a directory durably has the generation.
func Write(disk vfs.FS, dir string, g Generation) error {
	err := errors.Join(disk.MkdirAll(dir, 0o700), files.SyncDir(disk, disk.PathDir(dir)))
	if err == nil {
		err = files.Replace(disk, disk.PathJoin(dir, File), []byte(g.String()+"\n"))
	}
	if err != nil {
		return fmt.Errorf("record the generation: %w", err)
	}
	return nil
}
