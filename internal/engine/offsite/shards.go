package offsite

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/erasure"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
)

// A validator's copy of a large block is a shard of its body: the bytes that the state statement makes the same on
// every validator. The shards of over a third of the seats give the body back, and every attested block has so many
// sound signers. So many also vouch for the block, which therefore needs no transactions to be run again.
//
// A shard's head has the name and the form of a whole copy. It has the rest of the record, the decision, the layout and
// the first piece. Each further piece is an object that its hash names and opens. See journal/shards.md.

// leastShardedBytes is where a body outweighs a head by enough to give up a lone copy's use for a restore.
const leastShardedBytes = 32 << 10

// sharedSections are those of a record that validators cannot word differently.
func sharedSections(record *ledgerv1.Block) []*[]byte {
	return []*[]byte{&record.Outcomes, &record.Verdicts, &record.Offers, &record.Logs}
}

// A shard is one validator's.
type shard struct {
	layout erasure.Layout
	// record lacks the shared sections.
	record *ledgerv1.Block
	pieces [][]byte
}

// shardOf returns nil if the seat is to copy the block whole. A body is the shared sections, each after its length, and
// then the writes.
func (s Seat) shardOf(b Block) (_ *shard, err error) {
	seats := len(quorum.Validators(s.Root.Data))
	needed := quorum.Faulty(seats) + 1
	if !b.Sharded || needed == 1 || seats > erasure.MostHolders {
		return nil, nil
	}
	own := &shard{record: catchup.Alias(b.Record)}
	var body [][]byte
	for _, section := range sharedSections(own.record) {
		body, *section = append(body, codec.AppendUints(nil, uint64(len(*section))), *section), nil
	}
	if body = append(body, b.Writes...); sizeOf(body) < leastShardedBytes {
		return nil, nil
	}
	own.layout, own.pieces, err = erasure.Cut(body, seats, needed, s.position())
	return own, err
}

func (f folder) piecesPrefix(number uint64) string { return f.name("b%010d/p", number) }

// pieceName is followed by the tag of the validator that has written the piece.
func (f folder) pieceName(height uint64, stripe int, sum erasure.Sum) string {
	return fmt.Sprintf("%s%012d.%d.%.16x.", f.piecesPrefix(height/folderBlocks), height, stripe, sha256.Sum256(sum[:]))
}

// putPieces writes those that the head lacks. A name can only ever have one content, so no twin's is written over.
func (f folder) putPieces(ctx context.Context, link *uplink, seat Seat, own *shard) error {
	var uploads []func(context.Context) error
	for stripe := 1; stripe < len(own.pieces); stripe++ {
		sum := own.layout.Sums(stripe)[seat.position()]
		name := f.pieceName(own.record.GetHeight(), stripe, sum) + tagOf(seat.Key)
		uploads = append(uploads, func(ctx context.Context) error {
			err := f.CreateUnder(ctx, name, sum, own.pieces[stripe])
			if errors.Is(err, archive.ErrTaken) {
				err = f.PutUnder(ctx, name, sum, own.pieces[stripe])
			}
			return err
		})
	}
	return link.send(ctx, uploads)
}

// A listedPiece opens with its sum.
type listedPiece struct {
	archive.Object
	sum erasure.Sum
}

// piecesOf lists any validator's of a stripe after the first.
func (r *Reader) piecesOf(f folder, head *blockCopy, stripe int) (pieces []listedPiece, _ error) {
	height := head.record.GetHeight()
	listed, err := r.listing(f.piecesPrefix(height / folderBlocks))
	sums := map[string]erasure.Sum{}
	for _, sum := range head.layout.Sums(stripe) {
		sums[f.pieceName(height, stripe, sum)] = sum
	}
	for _, o := range listed[height] {
		if sum, fits := sums[strings.TrimSuffix(o.Name, tagIn(o))]; fits {
			pieces = append(pieces, listedPiece{o, sum})
		}
	}
	return pieces, err
}

// isFinished reports whether every piece of a validator's shard is listed beside its head.
func (r *Reader) isFinished(f folder, head *blockCopy) (bool, error) {
	isOwn := func(p listedPiece) bool { return tagIn(p.Object) == tagIn(archive.Object{Name: head.name}) }
	for stripe := 1; stripe < head.layout.Stripes(); stripe++ {
		if pieces, err := r.piecesOf(f, head, stripe); !slices.ContainsFunc(pieces, isOwn) {
			return false, err
		}
	}
	return true, nil
}

// join makes a whole copy of a head, with the pieces that fit its layout. That is no more proved than any other copy.
func (r *Reader) join(f folder, head *blockCopy, siblings []lazyCopy) (*blockCopy, error) {
	var mu sync.Mutex
	var silence error
	heed := func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if isSilence(err) {
			silence = err
		}
	}
	body, err := head.layout.Join(func(stripe int) (sources []erasure.Source) {
		if stripe == 0 {
			for _, sibling := range siblings {
				sources = append(sources, func() []byte {
					c, err := sibling.read()
					if heed(err); err != nil {
						return nil
					}
					return c.writes
				})
			}
			return sources
		}
		pieces, err := r.piecesOf(f, head, stripe)
		heed(err)
		for _, p := range pieces {
			sources = append(sources, func() []byte {
				piece, err := f.GetUnder(r.ctx, p.Object, p.sum)
				heed(err)
				return piece
			})
		}
		return sources
	})
	if heed(nil); err != nil && silence != nil {
		return nil, silence
	} else if err != nil {
		return nil, fmt.Errorf("block %d: %w, so %w", head.record.GetHeight(), err, archive.ErrMissing)
	}
	whole := &blockCopy{
		voucher: head.voucher, name: head.name, record: catchup.Alias(head.record), commitment: head.commitment,
	}
	in := codec.NewReader(body)
	for _, section := range sharedSections(whole.record) {
		*section = bytes.Clone(in.Bytes()) // A record may be kept for longer than its writes.
	}
	if whole.writes = in.Rest(); in.Done() != nil {
		return nil, notOurs(head.name)
	}
	return whole, nil
}
