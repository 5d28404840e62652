package history

import (
	"context"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
)

// Found is Proved, but reads the archive too.
func (h *History) Found(ctx context.Context, first, last uint64) []*ledgerv1.Block {
	return h.search(ctx, catalog.SpanOf(first)).listedFrom(first, last)
}

// Lacks reports whether a block has no sound copy in the archive. It is false if the archive does not answer.
func (h *History) Lacks(ctx context.Context, height uint64) bool {
	_, err := h.search(ctx, catalog.SpanOf(height)).find(height)
	return archive.IsLoss(err)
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
