package offsite

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

const openingsFile = "gates.json"

// Openings is where a node notes the gates that it has opened. Without that, each start would take an emptied archive,
// or a bare mount point, for a new one.
type Openings struct {
	Disk vfs.FS
	Dir  string
}

// once calls open unless it has succeeded for a gate since the archive came to a Location.
func (o Openings) once(location, gate string, open func() error) error {
	var noted struct {
		Location string   `json:"location"`
		Gates    []string `json:"gates"`
	}
	path := o.Disk.PathJoin(o.Dir, openingsFile)
	content, err := files.Read(o.Disk, path)
	if err == nil {
		err = json.Unmarshal(content, &noted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if noted.Location != location {
		noted.Location, noted.Gates = location, nil
	} else if slices.Contains(noted.Gates, gate) {
		return nil
	}
	if err := open(); err != nil {
		return err
	}
	noted.Gates = append(noted.Gates, gate)
	content, _ = json.Marshal(noted) // It has only text.
	return files.Replace(o.Disk, path, content)
}
