package offsite

import (
	"context"
	"crypto"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/erasure"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// folderBlocks keeps a listing of every validator's copies short.
const folderBlocks = 256

// recordSuffix ends the name of a copy without writes.
const recordSuffix = ".attested"

// A copy's record ends with Block.Decided in one of these fields. No record has them, so a release passes over one that
// it does not know, and can still restore from the copy. See journal/abridged-copies.md.
const (
	decidedField protowire.Number = 1000
	// abridgedField is for FenceRules and later. It quotes the payloads in the copy's writes and then its record.
	abridgedField protowire.Number = 1001
	// layoutField follows decidedField in the head of a shard, which has no transactions.
	layoutField protowire.Number = 1002
)

func hasWrites(o archive.Object) bool { return !strings.HasSuffix(o.Name, recordSuffix) }

// Block is a decided block, none of which may change any more.
type Block struct {
	// Record has its attestation, or else a catchup.Note.
	Record *ledgerv1.Block
	// Writes are nil if the archive has them or a later checkpoint, and lacks only the attested record.
	Writes [][]byte
	// Decided, if set, is what Site.Rerun takes once the Transactions follow it.
	Decided, Transactions [][]byte
	// IsDecided, if set, reports whether another copy's Decided is of the same block.
	IsDecided func(untrusted []byte) bool
	// Fenced says that the validator signs it only with its gate's leave.
	Fenced bool
	// Sharded says that a fenced copy may be a shard, which no release before GuardedRules can read.
	Sharded bool
}

func (b Block) isCopiedIn(c *blockCopy) bool {
	return c.commitment == event.CommitmentOf(b.Record) || b.IsDecided != nil && b.IsDecided(c.decided())
}

func (b Block) size() int { return proto.Size(b.Record) + sizeOf(b.Writes) }

func sizeOf(pieces [][]byte) (size int) {
	for _, piece := range pieces {
		size += len(piece)
	}
	return size
}

func (f folder) blocksPrefix(number uint64) string { return f.name("b%010d/h", number) }

func (f folder) blockName(tag string, height uint64) string {
	return fmt.Sprintf("%s%012d.%s", f.blocksPrefix(height/folderBlocks), height, tag)
}

func (f folder) putBlock(ctx context.Context, key crypto.Signer, b Block) error {
	name, content, err := f.encodeBlock(ctx, key, b, nil)
	if err != nil {
		return err
	}
	return f.Put(ctx, name, content...)
}

// encodeBlock gives a voucher for the block's commitment, the record with its length, and the writes. Given a shard, it
// gives the head, which has the first piece in place of the writes.
func (f folder) encodeBlock(
	ctx context.Context, key crypto.Signer, b Block, own *shard,
) (name string, _ [][]byte, _ error) {
	if own != nil {
		b.Record, b.Writes = own.record, own.pieces[:1]
	}
	record, err := proto.Marshal(b.Record)
	if err != nil {
		return "", nil, err
	}
	var added [][]byte
	switch decided := slices.Concat(b.Decided, b.Transactions); {
	case own != nil:
		added = slices.Concat(field(decidedField, b.Decided), field(layoutField, [][]byte{own.layout.Append(nil)}))
	case decided != nil && b.Fenced:
		added = field(abridgedField, store.Abridge(decided, append(slices.Clip(b.Writes), record)))
	case decided != nil:
		added = field(decidedField, decided)
	}
	head, err := f.vouch(ctx, key, blockDomain, event.CommitmentOf(b.Record))
	if err != nil {
		return "", nil, err
	}
	head = codec.AppendUints(head, uint64(len(record)+sizeOf(added)))
	content := slices.Concat([][]byte{head, record}, added, b.Writes)
	if name = f.blockName(tagOf(key), b.Record.GetHeight()); b.Writes == nil {
		name += recordSuffix
	}
	return name, content, nil
}

func field(number protowire.Number, content [][]byte) [][]byte {
	tag := protowire.AppendTag(nil, number, protowire.BytesType)
	return append([][]byte{protowire.AppendVarint(tag, uint64(sizeOf(content)))}, content...)
}

// A blockCopy is signed by its voucher's key, which may be anybody's.
type blockCopy struct {
	voucher
	name       string
	record     *ledgerv1.Block
	commitment route.Hash
	// encoded is the record as it is stored.
	encoded, writes []byte
	// layout is nil unless this is the head of a shard. Its record then lacks most events, and its writes are a piece.
	layout *erasure.Layout
	// joined is set on the heads that a Reader has listed.
	joined func() (*blockCopy, error)
}

// whole returns the copy with all its events and writes.
func (c *blockCopy) whole() (*blockCopy, error) {
	if c.layout == nil {
		return c, nil
	}
	return c.joined()
}

// added returns a field that follows the record, or nil.
func (c *blockCopy) added(wanted protowire.Number) (untrusted []byte) {
	for rest := c.record.ProtoReflect().GetUnknown(); len(rest) > 0; {
		number, kind, size := protowire.ConsumeField(rest) // The record has been parsed.
		if number == wanted && kind == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(rest)
			untrusted, _ = protowire.ConsumeBytes(rest[tagBytes:])
			break
		}
		rest = rest[size:]
	}
	return untrusted
}

// decided returns nil if the copy has no Block.Decided.
func (c *blockCopy) decided() (untrusted []byte) {
	if abridged := c.added(abridgedField); abridged != nil {
		untrusted, _ = store.Unabridge(abridged, slices.Concat(c.writes, c.encoded)) // A malformed one is none.
		return untrusted
	}
	return c.added(decidedField)
}

// attestation returns the one that a copy has, which may be empty, and the height that it should be of.
func (c *blockCopy) attestation() (untrusted []byte, height uint64) {
	untrusted, height = c.record.GetAttestation(), c.record.GetHeight()
	if !catchup.IsNote(untrusted) {
		return untrusted, height
	}
	_, untrusted = catchup.SplitNote(untrusted)
	return untrusted, height - 1
}

// getBlock is for a node, which must not give a planted object all its memory. A larger copy reads as damaged.
func (f folder) getBlock(ctx context.Context, o archive.Object, height uint64) (*blockCopy, error) {
	content, err := f.Get(ctx, o)
	if err != nil {
		return nil, err
	}
	return f.decodeBlock(o, height, content)
}

func (f folder) getBlockOfAnySize(ctx context.Context, o archive.Object, height uint64) (*blockCopy, error) {
	content, err := f.GetAnySize(ctx, o)
	if err != nil {
		return nil, err
	}
	return f.decodeBlock(o, height, content)
}

func (f folder) decodeBlock(o archive.Object, height uint64, content []byte) (*blockCopy, error) {
	r := codec.NewReader(content)
	c := &blockCopy{voucher: readVoucher(&r), name: o.Name, record: new(ledgerv1.Block)}
	c.encoded = r.Bytes()
	err := proto.Unmarshal(c.encoded, c.record)
	c.commitment, c.writes = event.CommitmentOf(c.record), r.Rest()
	if err != nil || r.Done() != nil || c.record.GetHeight() != height ||
		!f.isSigned(c.voucher, blockDomain, c.commitment) {
		return nil, notOurs(o.Name)
	}
	if encoded := c.added(layoutField); encoded != nil {
		layout, isSound := erasure.ReadLayout(encoded)
		if c.layout = &layout; !isSound {
			return nil, notOurs(o.Name)
		}
	}
	return c, nil
}

func notOurs(name string) error {
	return fmt.Errorf("the archive's object %s is not signed as this ledger's, so %w", name, archive.ErrDamaged)
}

// lacking returns the heights in a range whose copies in the folder do not suffice.
func (f folder) lacking(
	ctx context.Context, first, last uint64, suffice func([]archive.Object) bool,
) (heights []uint64, err error) {
	var listed map[uint64][]archive.Object
	for height := first; height <= last; height++ {
		if listed == nil || height%folderBlocks == 0 {
			if listed, err = f.numbered(ctx, f.blocksPrefix(height/folderBlocks)); err != nil {
				return nil, err
			}
		}
		if !suffice(listed[height]) {
			heights = append(heights, height)
		}
	}
	return heights, nil
}
