package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

const (
	lockName   = "lock"
	formatName = "format"

	// formatVersion covers every file in the directory and the layout of keys in Pebble. A directory of one
	// format is also one of the next. It has plainFormat until it has a journal.
	formatVersion = 4
	plainFormat   = 3
	formatText    = "ferry store %d salt %08x\n"
)

// directory is the data directory.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) create(name string) (vfs.File, error) {
	return d.fs.Create(d.join(name), vfs.WriteCategoryUnspecified)
}

func numberedName(prefix string, first uint64) string { return fmt.Sprintf("%s%020d", prefix, first) }

// numbered returns the number in the name of each file of a kind, rising.
func (d directory) numbered(prefix string) ([]uint64, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var firsts []uint64
	for _, name := range names {
		if first, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); err == nil &&
			name == numberedName(prefix, first) {
			firsts = append(firsts, first)
		}
	}
	slices.Sort(firsts)
	return firsts, nil
}

// make creates the directory, durably and closed to other users.
func (d directory) make() error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := directory{d.fs, d.fs.PathDir(d.path)}
	if parent.path != d.path {
		if err := parent.make(); err != nil {
			return err
		}
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (d directory) sync() error { return files.SyncDir(d.fs, d.path) }

func (d directory) read(name string) ([]byte, error) { return files.Read(d.fs, d.join(name)) }

// format returns the directory's format version, if this program reads it, and its salt. It marks a new directory.
func (d directory) format() (version int, s salt, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return 0, 0, err
	}
	if !slices.Contains(names, formatName) {
		if slices.Contains(names, historyName) || slices.Contains(names, tablesName) {
			return 0, 0, fmt.Errorf("%w: its %s file is missing", ErrCorrupt, formatName)
		}
		s = salt(rand.Uint32())
		return plainFormat, s, d.setFormat(plainFormat, s)
	}
	text, err := d.read(formatName)
	if err != nil {
		return 0, 0, err
	}
	_, err = fmt.Sscanf(string(text), formatText, &version, &s)
	switch {
	case version > formatVersion:
		return 0, 0, fmt.Errorf("it has format %d and this program reads up to format %d; run the release that "+
			"wrote it", version, formatVersion)
	case err != nil || version < 1:
		return 0, 0, fmt.Errorf("%w: its %s file is unreadable", ErrCorrupt, formatName)
	}
	return version, s, nil
}

// require fails if a file that the store has made is not there.
func (d directory) require(name string) error {
	_, err := d.fs.Stat(d.join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: its %s file is missing", ErrCorrupt, name)
	}
	return err
}

func (d directory) setFormat(version int, s salt) error {
	return d.replace(formatName, fmt.Appendf(nil, formatText, version, s))
}

// replace gives a small file new contents, durably and all at once.
func (d directory) replace(name string, contents []byte) error {
	return files.Replace(d.fs, d.join(name), contents)
}

// readAt fills p from a part of the file that must exist.
func readAt(file vfs.File, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: a file is shorter than it was written", ErrCorrupt)
	default:
		return err
	}
}
