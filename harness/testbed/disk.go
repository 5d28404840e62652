package testbed

import (
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
)

// statBlockBytes is the unit in which stat counts a file's blocks.
const statBlockBytes = 512

// Space is bytes on disks.
type Space struct {
	// Kept is on one node of each ledger, and Archived in the archive that the node uses.
	Kept, Archived int64
}

// Space measures those of the nodes that are this machine's.
func (t *Testbed) Space(nodes []string) (space Space) {
	for _, p := range t.Network.Processes() {
		if !t.Local(p.Name) || !slices.Contains(nodes, p.Name) {
			continue
		}
		if space.Kept += spaceUnder(t.Layout.NodeData(p.Name)); p.Ledger.Archive != "" {
			space.Archived += spaceUnder(filepath.Join(archivePath(t.Layout), p.Ledger.Name))
		}
	}
	return space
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
