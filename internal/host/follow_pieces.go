package host

import (
	"bytes"
	"hash/crc32"
	"weak"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
)

// followBytes bounds one section in one response. A block's events can be many times what a message holds.
const followBytes = 2 << 20

// sendAhead sends the start of each large section of a block in pieces, and returns the rest of what is wanted. It
// keeps no more than that while it waits for the follower, and reads the block again if that has left memory.
func sendAhead(
	send func(*ledgerv1.FollowResponse) error, wanted sections, block *ledgerv1.Block,
	again func() (*ledgerv1.Block, error),
) (rest *ledgerv1.Block, _ error) {
	rest = wanted.of(block)
	ahead := map[int]int{}
	for i, section := range ledger.Sections(rest) {
		if size := len(*section); size > followBytes {
			ahead[i] = (size - 1) / followBytes * followBytes
			*section = bytes.Clone((*section)[ahead[i]:])
		}
	}
	if len(ahead) == 0 {
		return rest, nil
	}
	held, sum := weak.Make(block), checksumOf(wanted.of(block))
	pieceAt := func(i, offset int) (_ *ledgerv1.Block, err error) {
		block := held.Value()
		if block == nil {
			if block, err = again(); err != nil {
				return nil, err
			}
			// Another node's copy has that node's sentences in its events.
			if held = weak.Make(block); checksumOf(wanted.of(block)) != sum {
				return nil, connect.NewError(connect.CodeUnavailable, "this node now has another copy of the block")
			}
		}
		piece := new(ledgerv1.Block)
		*ledger.Sections(piece)[i] = bytes.Clone((*ledger.Sections(block)[i])[offset:][:followBytes])
		return piece, nil
	}
	for i := range len(ledger.Sections(rest)) {
		for offset := 0; offset < ahead[i]; offset += followBytes {
			piece, err := pieceAt(i, offset)
			if err == nil {
				err = send(&ledgerv1.FollowResponse{Block: piece, More: true})
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return rest, nil
}

type checksum struct {
	bytes int
	crc   uint32
}

func checksumOf(block *ledgerv1.Block) (sums [ledgerv1.Section_SECTION_PROOF]checksum) {
	for i, section := range ledger.Sections(block) {
		sums[i] = checksum{len(*section), crc32.ChecksumIEEE(*section)}
	}
	return sums
}
