// Package archive keeps a ledger's old blocks, encrypted, in a directory or an S3-compatible bucket.
//
// Blocks go in parts, which are named by their digests and so never overwritten. A manifest lists the
// parts of a run of blocks, and is written last. A run has a place for one manifest that all nodes try
// first, and one for each node, so that a false manifest keeps no true one out. Nothing is ever deleted.
package archive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// partBytes bounds a part of several blocks, all of which is fetched to read one.
	partBytes = 1 << 20
	// mostObjectBytes is the most that is read into memory before its digest is known, since any node can write it.
	// Only a part of one heavy block is larger.
	mostObjectBytes = 32 << 20
	// folderBlocks is how many blocks share a folder.
	folderBlocks = 10_000
	cachedParts  = 8
)

// Config names an archive, and the node that uses it.
type Config struct {
	// Bucket is a URL such as https://s3.example.com/bucket/prefix. If it is nil, the archive is in Dir.
	Bucket          *url.URL
	Dir             string
	Network, Ledger string
	// Key is the node's identity, and Nodes are those of all the ledger's present nodes, this one included.
	Key   ed25519.PrivateKey
	Nodes []identity.PublicKey
	// Secret, if the node has it, is random text that all nodes shared under rules 2.
	Secret string
}

// Archive is safe for concurrent use.
type Archive struct {
	bucket bucket
	ledger string
	// Location is the bucket's URL, or else the directory.
	Location string
	keys
	// ownSlot is this node's place for a manifest, and lastSlot the last node's. Slot 0 is anyone's.
	ownSlot, lastSlot int
	// cache holds some small parts that were read lately, each in the slot that its digest picks.
	cache     [cachedParts]atomic.Pointer[opened]
	checksums checksums
	// formers has the bucket of each former Location that has been read.
	formers sync.Map
}

// opened is a part's blocks, still encoded.
type opened struct {
	part
	key    string
	blocks [][]byte
}

// Open does no I/O, so a node starts while its archive is down.
func Open(config Config) (_ *Archive, err error) {
	a := &Archive{ledger: config.Ledger, Location: config.Dir, ownSlot: 1, lastSlot: max(len(config.Nodes), 1)}
	if config.Bucket != nil {
		a.Location = config.Bucket.String()
	}
	if config.Key != nil {
		a.ownSlot += slices.Index(config.Nodes, identity.Public(config.Key))
	}
	a.bucket, err = openBucket(a.Location)
	return a, errors.Join(err, a.derive(config))
}

// place starts the names of the objects that begin with a block.
func (a *Archive) place(first uint64) string {
	return fmt.Sprintf("%s/%08d/%012d", a.ledger, first/folderBlocks, first)
}

func (a *Archive) partName(first uint64, p part) string {
	return fmt.Sprintf("%s-%x.blocks", a.place(first), p.digest[:16])
}

func (a *Archive) cached(p part) *atomic.Pointer[opened] { return &a.cache[p.digest[0]%cachedParts] }

// Block reads one of a manifest's blocks, and checks it against the manifest. What the archive lacks is sought in any
// former Locations.
func (a *Archive) Block(ctx context.Context, m Manifest, height uint64, formers ...string) (*ledgerv1.Block, error) {
	p, first, found := m.partOf(height)
	if !found {
		return nil, objectError(a.manifestName(m.First, 0), ErrDamaged)
	}
	read := a.cached(p).Load()
	if read == nil || read.part != p || read.key != string(m.key) {
		var err error
		if read, err = a.openPart(ctx, m, first, p, formers); err != nil {
			return nil, objectError(a.partName(first, p), err)
		}
		if p.blocks > 1 {
			a.cached(p).Store(read)
		}
	}
	if len(read.blocks[height-first]) == 0 {
		return nil, objectError(a.partName(first, p), ErrHole)
	}
	block := new(ledgerv1.Block)
	if err := proto.Unmarshal(read.blocks[height-first], block); err != nil || block.GetHeight() != height {
		return nil, objectError(a.partName(first, p), ErrDamaged)
	}
	return block, nil
}

func (a *Archive) openPart(ctx context.Context, m Manifest, first uint64, p part, formers []string) (*opened, error) {
	if !a.HasKey(m) {
		return nil, errNoSecret
	}
	object, err := a.getPart(ctx, a.bucket, m, first, p)
	if IsLoss(err) && len(formers) > 0 {
		object, err = a.getFormer(ctx, m, first, p, formers)
	}
	if err != nil {
		return nil, err
	}
	a.checksums.note(p, object)
	content, err := unseal(a.WithKey(m).key, a.place(first), object)
	if err != nil {
		return nil, err
	}
	read, r := &opened{part: p, key: string(m.key)}, codec.NewReader(content)
	for r.Len() > 0 {
		read.blocks = append(read.blocks, r.Bytes())
	}
	if r.Done() != nil || uint64(len(read.blocks)) != p.blocks {
		return nil, ErrDamaged
	}
	return read, nil
}

func objectError(name string, err error) error {
	return fmt.Errorf("the archive's object %s: %w", name, err)
}
