//go:build unix

package identity

import (
	"os"
	"syscall"
)

// Inherit gives a new file the owner and group of another, as far as this user may.
func Inherit(file *os.File, from string) error {
	info, err := os.Stat(from)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	_ = file.Chown(-1, int(owner.Gid))
	_ = file.Chown(int(owner.Uid), -1)
	return nil
}
