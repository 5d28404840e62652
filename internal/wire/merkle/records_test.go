package merkle_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
)

func TestLongRunsOfRecordsHaveTheRootOfTheirTree(t *testing.T) {
	var builder merkle.Builder
	for _, size := range []int{0, 1, 255, 256, 257, 512, 769, 1024, 1025, 1791, 5000} {
		var leaves [][]byte
		var records, want []byte
		for i := range size {
			want = fmt.Appendf(nil, "leaf %d", i)
			leaves, records = append(leaves, want), codec.AppendBytes(records, want)
		}
		if _, _, err := builder.HashRecords(append(records, 1)); err == nil {
			t.Errorf("%d records and one that is cut short were hashed", size)
		}
		root, last, err := builder.HashRecords(records)
		if err != nil || root != merkle.NewTree(leaves).Root() || !bytes.Equal(last, want) {
			t.Errorf("%d records: the root is %x and the last %q (%v)", size, root, last, err)
		}
		salt := func(out []byte, position uint64) []byte { return fmt.Appendf(out, "salt %d", position) }
		for i := range leaves {
			leaves[i] = append(salt(nil, uint64(i)), leaves[i]...)
		}
		if root, _, err := builder.HashSalted(records, salt); err != nil || root != merkle.NewTree(leaves).Root() {
			t.Errorf("%d salted records: the root is %x (%v)", size, root, err)
		}
	}
}

func TestATreeMayGrowInRunsAndGetItsFirstLeafLast(t *testing.T) {
	var builder merkle.Builder
	salt := func(out []byte, position uint64) []byte { return fmt.Appendf(out, "salt %d", position) }
	plans := [][]int{{255, 1500}, {1023, 1024, 0, 1}, {3000, 3000}, {254, 1, 1, 1279}}
	for size := range 70 {
		plans = append(plans, []int{size / 3, size - size/3})
	}
	for _, runs := range plans {
		leaves := [][]byte{[]byte("first")}
		builder.Open()
		for _, run := range runs {
			var records []byte
			for range run {
				record := fmt.Appendf(nil, "leaf %d", len(leaves))
				records = codec.AppendBytes(records, record)
				leaves = append(leaves, append(salt(nil, uint64(len(leaves))), record...))
			}
			if _, err := builder.AddRecords(records, salt); err != nil {
				t.Fatal(err)
			}
		}
		if builder.Close(leaves[0]) != merkle.NewTree(leaves).Root() {
			t.Errorf("runs of %v records give another root", runs)
		}
	}
}

func BenchmarkRecords(b *testing.B) {
	const leaves = 200
	for _, size := range []int{50, 330} {
		b.Run(fmt.Sprint(size, "-bytes"), func(b *testing.B) {
			var builder merkle.Builder
			records := bytes.Repeat(codec.AppendBytes(nil, make([]byte, size)), leaves)
			for b.Loop() {
				_, _, _ = builder.HashRecords(records)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*leaves), "ns/leaf")
		})
	}
}

func TestALeafOfAnyLengthHasItsSHA256(t *testing.T) {
	var builder merkle.Builder
	for size := range 20 * sha256.BlockSize {
		leaf := bytes.Repeat([]byte{byte(size)}, size)
		if builder.Add(leaf); builder.Finish() != sha256.Sum256(append([]byte{0}, leaf...)) {
			t.Errorf("a leaf of %d bytes has another hash", size)
		}
	}
}
