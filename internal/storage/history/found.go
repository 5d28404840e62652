package history

import (
	"context"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

// Found is Proved, but reads the archive too.
func (h *History) Found(ctx context.Context, first, last uint64) []*ledgerv1.Block {
	return h.search(ctx, catalog.SpanOf(first)).listedFrom(first, last)
}

func (s *search) listedFrom(first, last uint64) (blocks []*ledgerv1.Block) {
	for height, size := first, 0; height <= min(last, catalog.LastOf(s.span)) && size < refillBytes; height++ {
		if _, listed := s.leaf(height); !listed {
			break
		}
		block, err := s.find(height)
		if err != nil {
			break
		}
		blocks, size = append(blocks, block), size+proto.Size(block)
	}
	return blocks
}
