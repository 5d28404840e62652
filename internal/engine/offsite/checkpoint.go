package offsite

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// chunkBytes is part of the format, since validators must cut a state alike.
	chunkBytes = 4 << 20
	// putsAtOnce bounds what a node that writes a checkpoint holds of it.
	putsAtOnce  = 2
	chunkDomain = "ferry/off-site/chunk/v1"
)

// A checkpoint is the state after a block.
type checkpoint struct {
	folder
	// record has its attestation.
	record *ledgerv1.Block
	size   uint64
	// keys has each chunk's hash, which encrypts and names it.
	keys []route.Hash
}

// keyOf salts a chunk's hash with the block's leaf, which only the ledger's nodes know.
func keyOf(leaf route.Hash, chunk []byte) route.Hash {
	hash := sha256.New()
	hash.Write(append([]byte(chunkDomain), leaf[:]...))
	hash.Write(chunk)
	return route.Hash(hash.Sum(nil))
}

func (f folder) chunksPrefix(height uint64) string { return f.name("s%012d/p", height) }

func (c *checkpoint) chunkName(index int) string {
	id := sha256.Sum256(c.keys[index][:])
	return fmt.Sprintf("%s%06d.%x", c.chunksPrefix(c.record.GetHeight()), index, id[:16])
}

func (c *checkpoint) appendList(out []byte) []byte {
	out = codec.AppendUints(out, c.size)
	for _, key := range c.keys {
		out = append(out, key[:]...)
	}
	return out
}

// digest leaves out what differs between sound nodes, such as the attestation.
func (c *checkpoint) digest() route.Hash {
	leaf := catalog.Leaf(c.record)
	return sha256.Sum256(c.appendList(leaf[:]))
}

// putCheckpoint writes the chunks that the archive lacks, and then a manifest: a voucher, the record with its length,
// the state's size and the keys. So a validator vouches only for chunks that it has written or read there.
func (f folder) putCheckpoint(ctx context.Context, a attempt) error {
	key, record, state := a.Key, a.record, a.state
	c, leaf := &checkpoint{folder: f, record: record}, catalog.Leaf(record)
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(putsAtOnce)
	for from := []byte(nil); putting.Err() == nil && (from != nil || c.keys == nil); {
		chunk, next, err := state.Chunk(from, chunkBytes)
		if err != nil {
			return cmp.Or(puts.Wait(), err)
		}
		hash := keyOf(leaf, chunk)
		from, c.keys, c.size = next, append(c.keys, hash), c.size+uint64(len(chunk))
		name := c.chunkName(len(c.keys) - 1)
		puts.Go(func() error {
			found, err := f.GetUnder(putting, archive.Object{Name: name}, hash)
			if archive.IsLoss(err) || err == nil && !bytes.Equal(found, chunk) {
				return f.PutUnder(putting, name, hash, chunk)
			}
			return err
		})
	}
	encoded, err := proto.Marshal(record)
	if err := cmp.Or(puts.Wait(), ctx.Err(), err); err != nil {
		return err
	}
	voucher, err := f.vouch(ctx, key, checkpointDomain, c.digest())
	if err != nil {
		return err
	}
	manifest := c.appendList(codec.AppendBytes(voucher, encoded))
	return f.Put(ctx, f.name("c%012d.%s.%s", record.GetHeight(), a.readers, tagOf(key)), manifest)
}

// manifests lists them by height, and gives the heights from the latest down.
func (f folder) manifests(ctx context.Context) (byHeight map[uint64][]archive.Object, heights []uint64, err error) {
	byHeight, err = f.numbered(ctx, f.name("c"))
	heights = slices.Sorted(maps.Keys(byHeight))
	slices.Reverse(heights)
	return byHeight, heights, err
}

// vouchedCheckpoint is signedCheckpoint for one that an honest validator has signed.
func (f folder) vouchedCheckpoint(
	ctx context.Context, height uint64, manifests []archive.Object, verifiers *route.Verifiers, roots []route.TrustRoot,
) (*checkpoint, route.TrustRoot, error) {
	read := func(o archive.Object) (manifest, error) { return f.getManifest(ctx, o, height) }
	return signedCheckpoint(height, manifests, read, verifiers, roots, vouched)
}

// signedCheckpoint returns the one that enough validators of one of the roots have signed among some manifests, and
// that root. Otherwise it fails with a loss, unless the archive does not answer. The loss is also errStrangers if none
// of the roots has attested the block.
func signedCheckpoint(
	height uint64, manifests []archive.Object, read func(archive.Object) (manifest, error), verifiers *route.Verifiers,
	roots []route.TrustRoot, areEnough func(route.TrustRoot, []identity.PublicKey) bool,
) (*checkpoint, route.TrustRoot, error) {
	var damage, strange error
	signers := map[route.Hash][]identity.PublicKey{}
	for _, o := range manifests {
		m, err := read(o)
		if archive.IsLoss(err) {
			damage = err
			continue
		} else if err != nil {
			return nil, route.TrustRoot{}, err
		}
		signers[m.signed] = append(signers[m.signed], m.signer)
		at := slices.IndexFunc(roots, func(root route.TrustRoot) bool {
			return attests(verifiers, root, m.record.GetAttestation(), m.record)
		})
		if at < 0 {
			strange = fmt.Errorf("the checkpoint of block %d: %w, so %w", height, errStrangers, archive.ErrMissing)
		} else if areEnough(roots[at], signers[m.signed]) {
			return &m.checkpoint, roots[at], nil
		}
	}
	return nil, route.TrustRoot{}, cmp.Or(strange, damage,
		fmt.Errorf("too few validators have signed the checkpoint of block %d, so %w", height, archive.ErrMissing))
}

// A manifest is one validator's word for a checkpoint, whose digest it has signed.
type manifest struct {
	checkpoint
	signer identity.PublicKey
	signed route.Hash
}

func (f folder) getManifest(ctx context.Context, o archive.Object, height uint64) (manifest, error) {
	content, err := f.Get(ctx, o)
	if err != nil {
		return manifest{}, err
	}
	r := codec.NewReader(content)
	v, c := readVoucher(&r), checkpoint{folder: f, record: new(ledgerv1.Block)}
	err = proto.Unmarshal(r.Bytes(), c.record)
	for c.size = r.Uint(); r.Len() > 0; {
		c.keys = append(c.keys, r.Hash())
	}
	if err != nil || r.Done() != nil || c.record.GetHeight() != height {
		return manifest{}, notOurs(o.Name)
	}
	m := manifest{c, v.validator, c.digest()}
	if !f.isSigned(v, checkpointDomain, m.signed) {
		return manifest{}, notOurs(o.Name)
	}
	return m, nil
}

func attests(verifiers *route.Verifiers, root route.TrustRoot, untrusted []byte, record *ledgerv1.Block) bool {
	attested, err := verifiers.Attested(root, untrusted)
	return err == nil && attested.Height == record.GetHeight() && attested.Commitment == event.CommitmentOf(record)
}

// importInto gives an empty store the state.
func (c *checkpoint) importInto(ctx context.Context, blocks *store.Store) error {
	event.Bound(c.record)
	state, err := blocks.BeginImport(c.record)
	if err != nil {
		return err
	}
	defer state.Abandon()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaf := catalog.Leaf(c.record)
	chunks := readAhead(func(index uint64) ([]byte, error) {
		if index >= uint64(len(c.keys)) {
			return nil, nil
		}
		return c.getChunk(ctx, leaf, int(index))
	})
	for index := range uint64(len(c.keys)) {
		chunk, err := chunks.at(index)
		if err == nil {
			err = state.Add(chunk)
		}
		if err != nil {
			return err
		}
	}
	return state.Install()
}

func (c *checkpoint) getChunk(ctx context.Context, leaf route.Hash, index int) (chunk []byte, err error) {
	name, key := c.chunkName(index), c.keys[index]
	try := func(o archive.Object) bool {
		if chunk, err = c.GetUnder(ctx, o, key); err == nil && keyOf(leaf, chunk) != key {
			err = notOurs(name)
		}
		return !archive.IsLoss(err)
	}
	if try(archive.Object{Name: name}) || !c.Versioned && !c.Archive().IsSpread() {
		return chunk, err
	}
	versions, errList := c.List(ctx, name, c.Versioned)
	for _, version := range versions {
		if try(version) {
			break
		}
	}
	return chunk, cmp.Or(errList, err)
}
