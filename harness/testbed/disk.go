package testbed

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// statBlockBytes is the unit in which stat counts a file's blocks.
const statBlockBytes = 512

// Kept is the disk space that the data of those of the nodes that are this machine's takes.
func (t *Testbed) Kept(nodes []string) (bytes int64) {
	for _, node := range nodes {
		if t.Local(node) {
			bytes += spaceUnder(t.Layout.NodeData(node))
		}
	}
	return bytes
}

// spaceUnder passes over what it cannot read, since a running node removes files.
func spaceUnder(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return nil
	})
	return bytes
}
