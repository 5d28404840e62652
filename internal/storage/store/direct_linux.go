package store

import (
	"os"
	"syscall"
)

// openDirect opens a file for writes that pass by the page cache.
func openDirect(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT, 0)
}
