package netfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Removing reports whether a removal is of something real, so that it can be repeated but not mistyped. That is so if
// the thing is still listed, which this then notes beside the network file, or if an earlier run has noted it. The
// caller keeps other commands out.
func Removing(path, what string, listed bool) (bool, error) {
	file := filepath.Join(RecordsDir(path), "removed")
	noted, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if slices.Contains(strings.Split(string(noted), "\n"), what) {
		return true, nil
	} else if !listed {
		return false, nil
	}
	return true, writePublic(file, append(noted, what+"\n"...))
}
