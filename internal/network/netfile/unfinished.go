package netfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"tidewater.example/ferry/internal/network/identity"
)

// Unfinished is the file by which a command remembers that it has begun a kind of change. The caller keeps other
// commands out.
type Unfinished string

// Unfinished does no I/O.
func (l Layout) Unfinished(ledger, change string) Unfinished {
	return Unfinished(filepath.Join(recordsDir(l.File), ledger+"."+change+".unfinished"))
}

// Begin notes the ledger's height before the change is signed.
func (u Unfinished) Begin(height uint64) error {
	return writePublic(string(u), strconv.AppendUint(nil, height, 10))
}

// Since returns the height that Begin was given, unless End has followed.
func (u Unfinished) Since() (height uint64, begun bool, _ error) {
	noted, err := os.ReadFile(string(u))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	if height, err = strconv.ParseUint(string(noted), 10, 64); err != nil {
		return 0, false, fmt.Errorf("%s has no height, so delete it: %w", u, err)
	}
	return height, true, nil
}

// End has the command's next run make a change of its own.
func (u Unfinished) End() error {
	if err := os.Remove(string(u)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return identity.SyncDir(filepath.Dir(string(u)))
}
