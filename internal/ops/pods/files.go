package pods

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/files"
)

// mostPackedBytes fits a ConfigMap, and twice over the Secret in which Helm keeps a release.
const mostPackedBytes = 450 << 10

// public is a network file with the members' records, the anchors and the inner addresses that lie beside it.
type public struct {
	Network []byte            `json:"network"`
	Inner   []byte            `json:"inner,omitempty"`
	Records map[string][]byte `json:"records"`
}

func recordsOf(layout netfile.Layout) string { return filepath.Dir(layout.AnchorFile("")) }

// readFiles returns none for a directory that does not exist, and passes over those within it.
func readFiles(dir string) (map[string][]byte, error) {
	found := map[string][]byte{}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return found, nil
	}
	for _, entry := range entries {
		if err == nil && !entry.IsDir() {
			found[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		}
	}
	return found, err
}

func readPublic(layout netfile.Layout) (p public, err error) {
	if p.Inner, err = os.ReadFile(netfile.InnerFile(layout.File)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	if p.Network, err = os.ReadFile(layout.File); err == nil {
		p.Records, err = readFiles(recordsOf(layout))
	}
	return p, err
}

func (p public) pack() ([]byte, error) {
	var packed bytes.Buffer
	zipping := gzip.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(zipping).Encode(p), zipping.Close())
	if err == nil && packed.Len() > mostPackedBytes {
		err = fmt.Errorf("the network file and its records take %d KiB when packed, and the chart holds %d",
			packed.Len()>>10, mostPackedBytes>>10)
	}
	return packed.Bytes(), err
}

// Unpack writes Values.Files to a pod's volume. It keeps each record and anchor that is there, since the process has
// brought those up to date.
func Unpack(layout netfile.Layout, packed []byte) error {
	var p public
	unzipping, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		err = json.NewDecoder(unzipping).Decode(&p)
	}
	if err != nil {
		return fmt.Errorf("these are not the files of `ferry kubernetes values`: %w", err)
	}
	if err := os.MkdirAll(recordsOf(layout), 0o700); err != nil {
		return err
	}
	for name, content := range p.Records {
		path := filepath.Join(recordsOf(layout), filepath.Base(name))
		if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			err = files.Replace(vfs.Default, path, content)
		}
		if err != nil {
			return err
		}
	}
	if err := files.Replace(vfs.Default, netfile.InnerFile(layout.File), p.Inner); err != nil {
		return err
	}
	return files.Replace(vfs.Default, layout.File, p.Network)
}
