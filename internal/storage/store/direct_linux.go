package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// uncached opens a file for writes that pass by the page cache.
type uncached struct{}

// Apply has nothing to report: where the file system lacks such writes, they are ordinary ones.
func (uncached) Apply(file vfs.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) }
