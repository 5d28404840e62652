// Package erasure cuts a text into a shard for each of some holders, so that any few of the shards give it back.
//
// The text is divided into stripes of equal size, and a Reed-Solomon code makes one piece of each stripe for each
// holder. A Layout has the hash of every piece. So a reader that has one true Layout passes over any false piece.
//
// Holders cut the same text apart from each other, and may run different releases. So the code and PieceBytes are part
// of the stored format, and can change only with the rules.
package erasure

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"

	"github.com/klauspost/reedsolomon"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// MostHolders is what a code over bytes allows.
	MostHolders = 256
	// PieceBytes bounds a piece.
	PieceBytes = 1 << 20
	// mostTextBytes keeps the sums of a Layout that was read from overflowing.
	mostTextBytes = 1 << 40
	// stripesAtOnce bounds the requests of one Join.
	stripesAtOnce = 4
)

// ErrTooFew means that a stripe lacks true pieces.
var ErrTooFew = errors.New("too few of its shards are there")

// Sum is the SHA-256 of a piece.
type Sum = [sha256.Size]byte

// Layout says how a text was cut. It is the same for every holder.
type Layout struct {
	holders, needed, textBytes int
	// sums go by stripe, and then by holder.
	sums []Sum
}

// Stripes is how many pieces a shard has.
func (l Layout) Stripes() int { return divideUp(l.textBytes, l.needed*PieceBytes) }

// Sums has that of each holder's piece of a stripe.
func (l Layout) Sums(stripe int) []Sum { return l.sums[stripe*l.holders:][:l.holders] }

func (l Layout) pieceBytes() int { return divideUp(l.textBytes, l.needed*l.Stripes()) }

func divideUp(a, b int) int { return (a + b - 1) / b }

// Append writes the number of holders, how many are needed, the text's size, and the sums.
func (l Layout) Append(out []byte) []byte {
	out = codec.AppendUints(out, uint64(l.holders), uint64(l.needed), uint64(l.textBytes))
	for _, sum := range l.sums {
		out = append(out, sum[:]...)
	}
	return out
}

// ReadLayout reverses Append. It reports false for anything that Cut could not have made.
func ReadLayout(untrusted []byte) (l Layout, isSound bool) {
	r := codec.NewReader(untrusted)
	l.holders, l.needed, l.textBytes = int(r.UpTo(MostHolders)), int(r.UpTo(MostHolders)), int(r.UpTo(mostTextBytes))
	if l.needed == 0 || l.needed >= l.holders || l.textBytes == 0 || r.Len() != l.Stripes()*l.holders*sha256.Size {
		return Layout{}, false
	}
	for r.Len() > 0 {
		l.sums = append(l.sums, r.Hash())
	}
	return l, r.Done() == nil
}

// code leaves it to its callers to use several cores.
func (l Layout) code() (reedsolomon.Encoder, error) {
	return reedsolomon.New(l.needed, l.holders-l.needed, reedsolomon.WithMaxGoroutines(1))
}

// Cut returns one holder's shard of a text, which comes in parts and is not empty. It needs fewer shards than there are
// holders.
func Cut(text [][]byte, holders, needed, holder int) (_ Layout, shard [][]byte, _ error) {
	l := Layout{holders: holders, needed: needed}
	for _, part := range text {
		l.textBytes += len(part)
	}
	code, err := l.code()
	if err != nil {
		return l, nil, err
	}
	shard, l.sums = make([][]byte, l.Stripes()), make([]Sum, l.Stripes()*holders)
	var cutting errgroup.Group
	cutting.SetLimit(runtime.GOMAXPROCS(0))
	size, rest := l.pieceBytes(), net.Buffers(slices.Clone(text))
	for stripe := range shard {
		room := pool.Get(holders * size)
		filled, _ := io.ReadFull(&rest, room[:needed*size]) // The last stripe may be short.
		clear(room[filled : needed*size])
		cutting.Go(func() error {
			defer pool.Put(room)
			pieces := slices.Collect(slices.Chunk(room, size))
			err := code.Encode(pieces)
			for at, piece := range pieces {
				l.Sums(stripe)[at] = sha256.Sum256(piece)
			}
			shard[stripe] = bytes.Clone(pieces[holder])
			return err
		})
	}
	return l, shard, cutting.Wait()
}

// A Source gives what may be some holder's piece, or nil.
type Source func() []byte

// Join returns the text, which is no larger than what its sources gave. It asks no more of each stripe's than it must,
// in their order, and several at once.
func (l Layout) Join(sources func(stripe int) []Source) ([]byte, error) {
	code, err := l.code()
	if err != nil {
		return nil, err
	}
	data := make([][]byte, l.Stripes()*l.needed)
	var joining errgroup.Group
	joining.SetLimit(stripesAtOnce)
	for stripe := range l.Stripes() {
		joining.Go(func() error {
			pieces, err := l.gather(stripe, sources(stripe))
			if err == nil {
				err = code.ReconstructData(pieces)
			}
			copy(data[stripe*l.needed:][:l.needed], pieces)
			return err
		})
	}
	if err := joining.Wait(); err != nil {
		return nil, err
	}
	return bytes.Join(data, nil)[:l.textBytes], nil
}

// gather returns enough true pieces of a stripe, each in its holder's place.
func (l Layout) gather(stripe int, sources []Source) ([][]byte, error) {
	type answer struct {
		piece []byte
		sum   Sum
	}
	pieces, answers := make([][]byte, l.holders), make(chan answer, len(sources))
	for lacking, asked := l.needed, 0; lacking > 0; asked-- {
		for ; asked < lacking && len(sources) > 0; asked, sources = asked+1, sources[1:] {
			go func(source Source) {
				piece := source()
				answers <- answer{piece, sha256.Sum256(piece)}
			}(sources[0])
		}
		if asked == 0 {
			return nil, ErrTooFew
		}
		given := <-answers
		for at, sum := range l.Sums(stripe) {
			if sum == given.sum && pieces[at] == nil && len(given.piece) == l.pieceBytes() {
				pieces[at], lacking = given.piece, lacking-1
				break // Equal pieces need a source each, or a false layout could make much of little.
			}
		}
	}
	return pieces, nil
}
