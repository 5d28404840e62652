package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Large parts of a frame take another way to the disk than small ones, and must meet them exactly.
func TestFramesOfAnySizeComeBackFromRealFiles(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	noise := func(size int) []byte {
		data := make([]byte, size)
		_, _ = random.Read(data)
		// Some pieces shrink and some do not.
		clear(data[:size/3])
		return data
	}
	largeKey := func(i int) []byte { return []byte{byte(i)} }
	dir := t.TempDir()
	s := mustOpen(t, dir, Options{GenerationBytes: 1 << 30})
	var records []*ledgerv1.Block
	for i, size := range []int{
		1, directBytes, uncopiedBytes - 1, directBytes/4 - 1, 2*directBufferBytes + pageBytes + 7, 10,
	} {
		record := &ledgerv1.Block{
			Height: uint64(i + 1), Outcomes: noise(size), Logs: noise(size + 1),
			Statements: [][]byte{noise(uncopiedBytes)},
		}
		d := s.Begin()
		d.Set(largeKey(i), record.GetLogs())
		d.Set(largeKey(100+i), record.GetOutcomes())
		d.Seal()
		must(t, s.Commit(record))
		if records = append(records, record); i < 3 {
			must(t, s.Attest(record))
		}
	}
	checkState := func() {
		final := s.Final()
		defer final.Release()
		for i, want := range records {
			if !bytes.Equal(final.Get(largeKey(i)), want.GetLogs()) ||
				!bytes.Equal(final.Get(largeKey(100+i)), want.GetOutcomes()) {
				t.Errorf("the writes of block %d came back changed", want.GetHeight())
			}
		}
	}
	checkState()
	must(t, s.Close())

	s = mustOpen(t, dir, Options{})
	defer s.Close()
	for _, record := range s.Unattested() {
		must(t, s.Attest(record))
	}
	checkState()
	for _, want := range records {
		got, err := s.Block(want.GetHeight())
		must(t, err)
		if !proto.Equal(got, want) {
			t.Errorf("block %d came back changed", want.GetHeight())
		}
	}
}
