package offsite

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
)

func TestAFencedCopyHasEachPayloadOnceAndAnyCopyReadsBackWhole(t *testing.T) {
	h := newHistory(t)
	call, result := make([]byte, 5000), make([]byte, 5000)
	_, _ = rand.Read(call)
	_, _ = rand.Read(result)
	block := Block{
		Record:  &ledgerv1.Block{Height: 1, Outcomes: slices.Concat([]byte("outcome"), result)},
		Writes:  [][]byte{[]byte("segment"), call},
		Decided: [][]byte{[]byte("batch"), call, slices.Concat([]byte("receipt"), result, []byte("proof"))},
	}
	for fenced, times := range map[bool]int{false: 2, true: 1} {
		block.Fenced = fenced
		name, pieces, err := h.encodeBlock(context.Background(), h.keys[0], block, nil)
		h.must(err)
		content := slices.Concat(pieces...)
		if bytes.Count(content, call) != times || bytes.Count(content, result) != times {
			t.Errorf("fenced %t: the copy has %d bytes", fenced, len(content))
		}
		read, err := h.decodeBlock(archive.Object{Name: name}, 1, content)
		h.must(err)
		if !bytes.Equal(read.decided(), slices.Concat(block.Decided...)) ||
			!bytes.Equal(read.writes, slices.Concat(block.Writes...)) ||
			!bytes.Equal(read.record.GetOutcomes(), block.Record.GetOutcomes()) {
			t.Errorf("fenced %t: the copy has changed", fenced)
		}
	}
}
