package erasure_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/storage/erasure"
	"tidewater.example/ferry/internal/wire/codec"
)

func noise(seed byte, size int) []byte {
	drawn := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(drawn)
	return drawn
}

func TestAnyEnoughShardsGiveTheTextBackBesideFalseOnes(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for _, c := range []struct{ holders, needed, size int }{
		{4, 2, 1}, {4, 2, 2 * erasure.PieceBytes}, {4, 2, 2*erasure.PieceBytes + 1}, {7, 3, 100_001}, {100, 34, 40_000},
	} {
		text := noise(byte(random.Int()), c.size)
		var layout erasure.Layout
		var shards [][][]byte
		for _, holder := range random.Perm(c.holders)[:c.needed] {
			// Each holder has the text in other parts.
			own, shard, err := erasure.Cut(slices.Collect(slices.Chunk(text, 1+random.IntN(c.size))), c.holders,
				c.needed, holder)
			if err != nil || shards != nil && !bytes.Equal(own.Append(nil), layout.Append(nil)) {
				t.Fatalf("%+v: holder %d has another layout: %v", c, holder, err)
			}
			layout, _ = erasure.ReadLayout(own.Append(nil))
			shards = append(shards, shard)
		}
		sources := func(stripe int) (all []erasure.Source) {
			for _, shard := range shards {
				forged := slices.Clone(shard[stripe])
				forged[0] ^= 1
				for _, piece := range [][]byte{forged, nil, shard[stripe], shard[stripe]} {
					all = append(all, func() []byte { return piece })
				}
			}
			return all
		}
		if joined, err := layout.Join(sources); err != nil || !bytes.Equal(joined, text) {
			t.Errorf("%+v: %d bytes come back: %v", c, len(joined), err)
		}
		if shards = shards[1:]; c.size > 1 { // The pieces of one byte may be equal.
			if _, err := layout.Join(sources); !errors.Is(err, erasure.ErrTooFew) {
				t.Errorf("%+v: too few shards give %v", c, err)
			}
		}
	}
}

func TestATextIsNoLargerThanWhatItsSourcesGave(t *testing.T) {
	zeros := make([]byte, 255*100)
	layout, shard, err := erasure.Cut([][]byte{zeros}, 256, 255, 0)
	for given, want := range map[int]error{1: erasure.ErrTooFew, 254: erasure.ErrTooFew, 255: nil} {
		joined, failure := layout.Join(func(int) []erasure.Source {
			return slices.Repeat([]erasure.Source{func() []byte { return shard[0] }}, given)
		})
		if err != nil || !errors.Is(failure, want) || want == nil && !bytes.Equal(joined, zeros) {
			t.Errorf("%d equal pieces give %d bytes: %v", given, len(joined), errors.Join(err, failure))
		}
	}
}

// Validators on two releases must make the same pieces, or no restore could join them.
func TestTheCodeNeverChanges(t *testing.T) {
	for holders, want := range map[int]string{4: "a9fa272c78e9fc81", 7: "2395bb7ef833a951", 31: "c5b6cf0741aca2c4"} {
		layout, _, err := erasure.Cut([][]byte{noise(1, 3<<20+5)}, holders, (holders-1)/3+1, 0)
		if got := fmt.Sprintf("%.8x", sha256.Sum256(layout.Append(nil))); err != nil || got != want {
			t.Errorf("the layout for %d holders has the hash %s: %v", holders, got, err)
		}
	}
}

func TestAMalformedLayoutIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ holders, needed, size, sums uint64 }{
		"none needed": {4, 0, 9, 4}, "all needed": {4, 4, 9, 4}, "no text": {4, 2, 0, 0}, "a sum short": {4, 2, 9, 3},
		"a stripe short": {4, 2, 3 << 20, 4}, "too many holders": {257, 2, 9, 257},
		"a size that wraps": {4, 2, 1 << 63, 4},
	} {
		encoded := append(codec.AppendUints(nil, c.holders, c.needed, c.size), make([]byte, c.sums*sha256.Size)...)
		if _, isSound := erasure.ReadLayout(encoded); isSound {
			t.Errorf("%s passes", name)
		}
	}
}

func BenchmarkCut(b *testing.B) {
	for _, size := range []int{64 << 10, 2 << 20, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			text := [][]byte{noise(1, size)}
			for b.SetBytes(int64(size)); b.Loop(); {
				_, _, _ = erasure.Cut(text, 7, 3, 0)
			}
		})
	}
}
