package testbed

import (
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
)

// statBlockBytes is the unit in which stat counts a file's blocks.
const statBlockBytes = 512

// Space is bytes on disks and in buckets.
type Space struct {
	// Kept is on one node of each ledger, and Archived in the archive that the node uses.
	Kept, Archived int64
	// Uploads is what this machine's buckets have been asked.
	Uploads
}

// Space measures those of the nodes that are this machine's.
func (t *Testbed) Space(nodes []string) (space Space) {
	for _, p := range t.Network.Processes() {
		if !t.Local(p.Name) || !slices.Contains(nodes, p.Name) {
			continue
		}
		if space.Kept += spaceUnder(t.Layout.NodeData(p.Name)); p.Ledger.Archive == archiveDir {
			space.Archived += spaceUnder(filepath.Join(archivePath(t.Layout), p.Ledger.Name))
		}
	}
	for _, b := range t.buckets {
		for _, folder := range b.folders {
			space.Archived += spaceUnder(filepath.Join(t.bucketDir, folder))
		}
		space.Uploads = space.Plus(b.uploads())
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
