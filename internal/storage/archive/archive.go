// Package archive keeps a ledger's old blocks, encrypted, in a directory or an S3-compatible bucket.
//
// A span of blocks is kept under the key that the ledger's state has for it, which also names its objects. So every
// node writes the same blocks under the same names, and another history writes other names. The blocks go in parts,
// and a manifest has the span's page, and its key for each of the ledger's nodes. Any node can write anything, so
// whoever reads a block or a page must prove it. No object of a span is ever deleted.
package archive

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"tidewater.example/ferry/internal/network/identity"
)

// folderBlocks is how many blocks share a folder.
const folderBlocks = 10_000

// Config names an archive, and the node that uses it.
type Config struct {
	// Bucket is a URL such as https://s3.example.com/bucket/prefix. If it is nil, the archive is in Dir.
	Bucket          *url.URL
	Dir             string
	Network, Ledger string
	// Note, if set, is a file in which a node remembers that Dir has had its archive. It then refuses a bare mount
	// point from its start.
	Note string
	// Stores are the Locations of all the ledger's, if its nodes do not share one.
	Stores []string
	// Key is the node's identity, and Nodes are those of all the ledger's present nodes, this one included.
	Key   ed25519.PrivateKey
	Nodes []identity.PublicKey
	// Secret, if the node has it, is random text that all nodes shared under rules 2. It only opens old spans.
	Secret string
	// Rehearsal, if set, keeps every write away from all the ledger's stores, former ones included.
	Rehearsal *Rehearsal
}

// Archive is safe for concurrent use.
type Archive struct {
	bucket bucket
	ledger string
	// Location is the bucket's URL, or else the directory.
	Location string
	// former says that the ledger has left this place. If it denies its versions, it is taken to have none.
	former bool
	// everywhere is nil unless this is the node's own of several stores.
	everywhere *Archive
	writers    int
	rehearsal  *Rehearsal
	keys
}

// Open reads nothing in the archive, so a node starts while its archive is down.
func Open(config Config) (*Archive, error) {
	location := config.Dir
	if config.Bucket != nil {
		location = config.Bucket.String()
	}
	nowhere := &Archive{ledger: config.Ledger, rehearsal: config.Rehearsal}
	errKeys := nowhere.derive(config)
	a, err := nowhere.at(location, false)
	if dir, isDir := a.bucket.(directory); isDir && config.Note != "" {
		a.bucket, err = dir.notedIn(config.Note)
	}
	return a, errors.Join(err, errKeys, a.spreadOver(config.Stores))
}

// At returns the same ledger's archive at a former Location.
func (a *Archive) At(location string) (*Archive, error) { return a.at(location, true) }

func (a *Archive) at(location string, former bool) (*Archive, error) {
	opened, err := openBucket(location)
	if err == nil {
		opened, err = a.rehearsal.over(opened)
	}
	return &Archive{
		bucket: opened, ledger: a.ledger, Location: location, former: former, rehearsal: a.rehearsal, keys: a.keys,
	}, err
}

// Gates returns a ledger's folder at a Location, with no key. It is only for Read and Swap.
func Gates(ledger, location string) (Recovery, error) {
	a, err := (&Archive{ledger: ledger}).At(location)
	return a.Recovery(), err
}

// IsBucket is false for a directory.
func (a *Archive) IsBucket() bool {
	return strings.Contains(a.Location, "://")
}

// place starts the names of the objects that begin with a block.
func (a *Archive) place(first uint64) string {
	return fmt.Sprintf("%s/%08d/%012d", a.ledger, first/folderBlocks, first)
}

func objectError(name string, err error) error {
	return fmt.Errorf("the archive's object %s: %w", name, err)
}
