package offsite

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/files"
)

// OpeningsFile lies beside the node's watermark.
const OpeningsFile = "gates.json"

// Openings is where a node notes the gates that it has opened. Without that, each start would take an emptied archive,
// or a bare mount point, for a new one. It is safe for concurrent use.
type Openings struct {
	Disk vfs.FS
	Dir  string
	// Edition is that of the ledger's present archive. It rises with each move that the admins approve.
	Edition uint64
	mu      sync.Mutex
}

// An opening is a gate that the node has opened, and has not closed.
type opening struct {
	Location string `json:"location"`
	Name     string `json:"name"`
	// Left says that the node has since had another archive, or no off-site blocks.
	Left bool `json:"left,omitempty"`
	// Stop is what it has found when it came to close the gate.
	Stop *Stop `json:"stop,omitempty"`
}

type notes struct {
	Open []opening `json:"open"`
	// HasLeft says that a gate which is closed may have been closed by this very node.
	HasLeft bool `json:"has_left,omitempty"`
}

// change returns the notes once what edit has made of them is durable.
func (o *Openings) change(edit func(*notes)) (noted notes, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	path := o.Disk.PathJoin(o.Dir, OpeningsFile)
	content, err := files.Read(o.Disk, path)
	if err == nil {
		err = json.Unmarshal(content, &noted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return noted, fmt.Errorf("read %s: %w", path, err)
	}
	before, _ := json.Marshal(noted) // It has only text and numbers.
	edit(&noted)
	if after, _ := json.Marshal(noted); !slices.Equal(before, after) {
		return noted, files.Replace(o.Disk, path, after)
	}
	return noted, nil
}

// once calls open unless it has succeeded for a gate since the node came to its Location.
func (o *Openings) once(gate opening, open func(hasLeft bool) error) error {
	noted, err := o.change(func(*notes) {})
	if err != nil || slices.Contains(noted.Open, gate) {
		return err
	}
	if err := open(noted.HasLeft); err != nil {
		return err
	}
	_, err = o.change(func(n *notes) { n.Open = append(slices.DeleteFunc(n.Open, gate.isSame), gate) })
	return err
}

// CheckKept fails if a site has lost a gate that the node has open there.
func (o *Openings) CheckKept(ctx context.Context, site Site) error {
	noted, err := o.change(func(*notes) {})
	for _, gate := range noted.Open {
		if gate.Location != site.location() || gate.Left {
			continue
		}
		if _, _, err := (folder{Site: &site}).getGate(ctx, gate.Name); archive.IsLoss(err) {
			return errNoGate
		} else if err != nil {
			return err
		}
	}
	return err
}

func (o opening) isSame(other opening) bool {
	return o.Location == other.Location && o.Name == other.Name
}
