package catchup

import (
	"bytes"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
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

func TestABlockThatIsInstalledDuringAReadComesWithNoFormerRoot(t *testing.T) {
	const height = 150
	nodes := newLedger(t, newChain(), 4)
	node := nodes[0]
	advance(10, node)
	advance(height, nodes[1:]...)
	var installing atomic.Bool
	node.config.RegistryOf = func(state kv.Reader) *registry.Registry {
		if installing.CompareAndSwap(true, false) {
			node.catchUp(height)
		}
		return registryOf(state)
	}
	node.restart()
	installing.Store(true)
	response, err := service{node.Node}.ReadHistory(t.Context(),
		&catchupv1.ReadHistoryRequest{First: height, Last: height})
	if connect.CodeOf(err) != connect.CodeNotFound && !bytes.Equal(response.GetRoot(), node.chain.root(1).Encode()) {
		t.Errorf("it gave another root than the one that attests the block: %v", err)
	}
}
