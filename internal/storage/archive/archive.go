// Package archive keeps a ledger's old blocks, encrypted, in a directory or an S3-compatible bucket.
//
// Blocks go in parts, which are named by their digests and so never overwritten. A manifest lists the
// parts of a run of blocks, and is written last. Two nodes may write the same run at once: the last
// manifest stays, and the other remains true for whoever has kept it. Nothing is ever deleted.
package archive

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"net/url"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// formatLine starts every object.
	formatLine = "ferry archive 1\n"
	// partBytes bounds a part of several blocks, all of which is fetched to read one.
	partBytes = 1 << 20
	// mostObjectBytes is far above the record of the largest block.
	mostObjectBytes = 4 << 30
	// folderBlocks is how many blocks share a folder.
	folderBlocks = 10_000
	cachedParts  = 8
	// leastSecretBytes refuses a key file that was cut short.
	leastSecretBytes = 26
)

// Config names an archive.
type Config struct {
	// Bucket is a URL such as https://s3.example.com/bucket/prefix. If it is nil, the archive is in Dir.
	Bucket          *url.URL
	Dir             string
	Network, Ledger string
	// Secret is random text that the ledger's nodes share.
	Secret string
}

// Archive is safe for concurrent use.
type Archive struct {
	bucket bucket
	ledger string
	cipher cipher.AEAD
	// cache holds some small parts that were read lately, each in the slot that its digest picks.
	cache [cachedParts]atomic.Pointer[opened]
}

// opened is a part's blocks, still encoded.
type opened struct {
	part
	blocks [][]byte
}

// Open does no I/O, so a node starts while its archive is down.
func Open(config Config) (*Archive, error) {
	if len(config.Secret) < leastSecretBytes {
		return nil, fmt.Errorf("the archive's key has %d characters, and needs at least %d", len(config.Secret),
			leastSecretBytes)
	}
	purpose := codec.AppendBytes(codec.AppendBytes([]byte(formatLine), config.Network), config.Ledger)
	key, err := hkdf.Key(sha256.New, []byte(config.Secret), nil, string(purpose), 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	a := &Archive{ledger: config.Ledger}
	if a.cipher, err = cipher.NewGCMWithRandomNonce(block); err != nil {
		return nil, err
	}
	if a.bucket = directory(config.Dir); config.Bucket != nil {
		a.bucket, err = openS3(config.Bucket)
	}
	return a, err
}

// place starts the names of the objects that begin with a block.
func (a *Archive) place(first uint64) string {
	return fmt.Sprintf("%s/%08d/%012d", a.ledger, first/folderBlocks, first)
}

func (a *Archive) manifestName(first uint64) string { return a.place(first) + ".manifest" }

func (a *Archive) partName(first uint64, p part) string {
	return fmt.Sprintf("%s-%x.blocks", a.place(first), p.digest[:16])
}

// seal binds content to a label, so that one object cannot pass for another.
func (a *Archive) seal(label string, content []byte) []byte {
	return a.cipher.Seal([]byte(formatLine), nil, content, []byte(label))
}

func (a *Archive) unseal(label string, object []byte) ([]byte, error) {
	r := codec.NewReader(object)
	r.Expect(formatLine)
	sealed := r.Rest()
	content, err := a.cipher.Open(sealed[:0], nil, sealed, []byte(label))
	if err != nil {
		return nil, ErrDamaged
	}
	return content, nil
}

// Manifest reads the manifest of the run that starts at a height.
func (a *Archive) Manifest(ctx context.Context, first uint64) (Manifest, error) {
	name := a.manifestName(first)
	content, err := a.get(ctx, name)
	if err == nil {
		content, err = a.unseal(name, content)
	}
	if err != nil {
		return Manifest{}, objectError(name, err)
	}
	return DecodeManifest(content)
}

// Block reads one of a manifest's blocks, and checks it against the manifest.
func (a *Archive) Block(ctx context.Context, m Manifest, height uint64) (*ledgerv1.Block, error) {
	p, first, found := m.partOf(height)
	if !found {
		return nil, objectError(a.manifestName(m.First), ErrDamaged)
	}
	slot := &a.cache[p.digest[0]%cachedParts]
	read := slot.Load()
	if read == nil || read.part != p {
		var err error
		if read, err = a.openPart(ctx, first, p); err != nil {
			return nil, objectError(a.partName(first, p), err)
		}
		if p.blocks > 1 {
			slot.Store(read)
		}
	}
	block := new(ledgerv1.Block)
	if err := proto.Unmarshal(read.blocks[height-first], block); err != nil || block.GetHeight() != height {
		return nil, objectError(a.partName(first, p), ErrDamaged)
	}
	return block, nil
}

func (a *Archive) openPart(ctx context.Context, first uint64, p part) (*opened, error) {
	object, err := a.get(ctx, a.partName(first, p))
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(object) != p.digest {
		return nil, ErrDamaged
	}
	content, err := a.unseal(a.place(first), object)
	if err != nil {
		return nil, err
	}
	read, r := &opened{part: p}, codec.NewReader(content)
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
