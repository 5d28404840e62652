package catchup

import (
	"bytes"
	"testing"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
)

func TestADigestCoversLittleMoreThanABatch(t *testing.T) {
	node := newLedger(t, newChain(), 4)[0]
	advance(100, node)
	read := func(last uint64, digestOnly bool) *catchupv1.ReadHistoryResponse {
		response, err := service{node.Node}.ReadHistory(t.Context(),
			&catchupv1.ReadHistoryRequest{First: 1, Last: last, DigestOnly: digestOnly})
		must(t, err)
		return response
	}
	batch := uint64(len(read(100, false).GetRecords()))
	if bytes.Equal(read(batch, true).GetDigest(), read(batch+1, true).GetDigest()) {
		t.Error("it has no room for longer attestations than another node's")
	}
	if !bytes.Equal(read(3*batch, true).GetDigest(), read(100, true).GetDigest()) {
		t.Errorf("it reads more than three batches of %d blocks", batch)
	}
}
