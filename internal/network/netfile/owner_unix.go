//go:build unix

package netfile

import (
	"io/fs"
	"os"
	"syscall"
)

// keepOwner gives file the owner and group of the one that it replaces, as far as this user may.
func keepOwner(file *os.File, old fs.FileInfo) {
	stat := old.Sys().(*syscall.Stat_t)
	_ = file.Chown(-1, int(stat.Gid))
	_ = file.Chown(int(stat.Uid), -1)
}
