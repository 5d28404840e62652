package comet

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/files"
)

// A validator that is down cannot prove its seat, and to an admin it then looks like a dead spare beside a validator
// that denies its own. So each node keeps the last proofs of every other, beside its watermark, and passes them on.

const (
	proofBytes = ed25519.PublicKeySize + ed25519.SignatureSize
	// mostKeptProofs keeps a peer that makes keys without end from swelling every node's answer.
	mostKeptProofs = 128
)

func (c *Config) proofsFile(holder identity.PublicKey) string {
	return c.Disk.PathJoin(c.Disk.PathDir(c.Watermark), "proven-"+holder.String())
}

// keepProofs does not sync, so a peer that keeps changing its proofs holds up no vote. The reader checks each proof,
// and the next link mends a file that is damaged.
func (c *Config) keepProofs(holder identity.PublicKey, proofs [][]byte) {
	slices.SortFunc(proofs, bytes.Compare)
	path, content := c.proofsFile(holder), slices.Concat(proofs[:min(len(proofs), mostKeptProofs)]...)
	if kept, _ := files.Read(c.Disk, path); bytes.Equal(kept, content) {
		return
	}
	file, err := c.Disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(content)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		c.Logger.Warn("cannot record another node's validator keys", "error", err)
	}
}

func (c *Config) keptProofs() (proofs [][]byte) {
	for _, other := range c.others() {
		proofs = append(proofs, c.ProofsOf(other.Key)...)
	}
	return proofs
}

// ProofsOf returns the last that another node has given this one. It takes only the Disk and the Watermark.
func (c *Config) ProofsOf(holder identity.PublicKey) [][]byte {
	kept, _ := files.Read(c.Disk, c.proofsFile(holder)) // There is none of a node that has never run.
	return slices.Collect(slices.Chunk(kept, proofBytes))
}
