package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheLogOutlastsAnExportAndNoLonger(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer s.Close()
	s.Share()
	fill(t, s, 20)
	export, err := s.Export(20)
	must(t, err)
	follower := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer follower.Close()
	copyState(t, follower, s)

	fill(t, s, 100)
	for follower.Height() < 100 {
		changes, err := s.Changes(follower.Height()+1, 7, 1<<20)
		must(t, err)
		for _, change := range changes {
			d := follower.Begin()
			must(t, d.Apply(change.Writes))
			d.Seal()
			must(t, follower.Commit(change.Record))
		}
	}
	final := follower.Final()
	defer final.Release()
	must(t, differs(final, scriptedState(100)))

	export.Release()
	fill(t, s, 130)
	if _, err := s.Logged(60); !errors.Is(err, ErrNoBlock) {
		t.Fatalf("got %v", err)
	}
}

func TestCompressedBodiesComeBack(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	noise, half := make([]byte, pieceBytes+1), make([]byte, 3*keptBufferBytes)
	_, _ = random.Read(noise)
	for record := range slices.Chunk(half, 64) {
		_, _ = random.Read(record[:32])
	}
	var c compressor
	for _, plain := range [][][]byte{{half[:2000]}, {noise, nil, half, noise[:9], noise}, {noise[:2000]}} {
		want, body := slices.Concat(plain...), slices.Concat(c.compress(plain)...)
		if got, ok := decompress(body); !ok || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes came back changed", len(want))
		}
		if len(want) > len(half) && len(body) > len(want)*3/4 {
			t.Errorf("%d bytes became %d", len(want), len(body))
		}
	}
}
