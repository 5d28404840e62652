package merkle_test

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
)

// The Go checksum database's log is an independent implementation of RFC 6962.
func TestEverySizeAndPositionAgreesWithAnotherImplementation(t *testing.T) {
	var leaves [][]byte
	var stored []tlog.Hash
	var builder merkle.Builder
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for size := range int64(70) {
		want, err := tlog.TreeHash(size, reader)
		for _, leaf := range leaves {
			builder.Add(leaf)
		}
		tree := merkle.NewTree(leaves)
		if err != nil || builder.Finish() != want || tree.Root() != want {
			t.Fatalf("the root of %d leaves differs (%v)", size, err)
		}
		for position, leaf := range leaves {
			encoded := tree.Path(position).Append(nil)
			proves := func() bool {
				r := codec.NewReader(encoded)
				return merkle.ReadPath(&r).Root(leaf) == want && r.Done() == nil
			}
			if !proves() {
				t.Fatalf("leaf %d of %d is not proven", position, size)
			}
			for at := range encoded {
				if encoded[at] ^= 1; proves() {
					t.Fatalf("leaf %d of %d is proven with byte %d changed", position, size, at)
				}
				encoded[at] ^= 1
			}
		}
		leaves = append(leaves, []byte{byte(size)})
		hashes, err := tlog.StoredHashes(size, leaves[size], reader)
		if err != nil {
			t.Fatal(err)
		}
		stored = append(stored, hashes...)
	}
}
