package netfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"tidewater.example/ferry/internal/network/identity"
)

// Unfinished is the file by which a command remembers what it has proposed. The caller keeps other commands out.
type Unfinished string

// Proposed is what an Unfinished holds.
type Proposed struct {
	// Arguments tell a repeat from a corrected command.
	Arguments string `json:"arguments"`
	// Change is what was signed, after the block at Height.
	Change json.RawMessage `json:"change"`
	Height uint64          `json:"height"`
}

// Unfinished does no I/O.
func (l Layout) Unfinished(ledger, command string) Unfinished {
	return Unfinished(filepath.Join(RecordsDir(l.File), url.QueryEscape(ledger+" "+command)+".proposed"))
}

// Begin comes before the change is signed.
func (u Unfinished) Begin(proposed Proposed) error {
	encoded, err := json.Marshal(proposed)
	if err != nil {
		return err
	}
	return writePublic(string(u), encoded)
}

// Read returns what Begin was given, or nil if End has followed.
func (u Unfinished) Read() (proposed *Proposed, _ error) {
	noted, err := os.ReadFile(string(u))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(noted, &proposed); err != nil {
		return nil, fmt.Errorf("%s is damaged, so delete it: %w", u, err)
	}
	return proposed, nil
}

// End has the command's next run make a change of its own.
func (u Unfinished) End() error {
	if !Has(string(u)) {
		return nil // Its directory may be read-only.
	}
	return errors.Join(os.Remove(string(u)), identity.SyncDir(filepath.Dir(string(u))))
}
