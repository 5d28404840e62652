package adapter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// Block implements chain.Chain. The whole record is a value of the store, so a header proves its events too.
func (c *Chain) Block(ctx context.Context, height uint64) (*chain.Block, error) {
	last, err := c.recent()
	if err != nil {
		return nil, err
	}
	kept, err := c.record(ctx, last, height)
	if err != nil {
		return nil, err
	}
	anchor, err := c.anchorFor(ctx, last, height)
	if err != nil {
		return nil, fmt.Errorf("prove block %d: %w", height, err)
	}
	return c.attest(ctx, kept, anchor)
}

func (s *source) record(ctx context.Context, last *tip, height uint64) (kept *modulev1.Block, err error) {
	err = s.read(ctx, last.Header, func(stored ferry.Stored) error {
		if kept = stored.Block(height); kept == nil {
			return fmt.Errorf("the ledger has no block %d", height)
		}
		return nil
	})
	return kept, err
}

func (s *source) handover(ctx context.Context, last *tip, height uint64) (kept *modulev1.Handover, err error) {
	err = s.read(ctx, last.Header, func(stored ferry.Stored) error {
		if kept = stored.Handover(height); kept == nil {
			return fmt.Errorf("block %d made no rotation", height)
		}
		return nil
	})
	return kept, err
}

// attest gives a record its attestation, if it is in an anchor's log.
func (s *source) attest(ctx context.Context, kept *modulev1.Block, anchor link.Anchor) (*chain.Block, error) {
	if err := link.CheckRecord(kept.GetRecord()); err != nil {
		return nil, err
	}
	block := new(chain.Block)
	if err := proto.Unmarshal(kept.GetRecord(), block); err != nil {
		return nil, err
	}
	attested, head := ferry.Attested(block), anchor.Head
	response, err := s.node.Module.Path(ctx, &modulev1.PathRequest{Height: attested.Height, Blocks: head.Blocks})
	if err != nil {
		return nil, err
	}
	path := make(tlog.RecordProof, len(response.Path))
	for i := range path {
		copy(path[i][:], response.Path[i])
	}
	leaf := tlog.RecordHash(attestation.Entry(attested))
	if err := tlog.CheckRecord(path, int64(head.Blocks), head.Tree, int64(attested.Height), leaf); err != nil {
		return nil, fmt.Errorf("the node does not show that block %d is in the chain's log: %w", attested.Height, err)
	}
	block.Attestation = attestation.Attest(attested, path, anchor.Encoded)
	return block, nil
}

// anchorFor returns an anchor whose log has the block, and which the block's own trust root attests.
//
// The latest header serves for every block since the last rotation. An earlier block needs the header that
// ended its root.
func (c *Chain) anchorFor(ctx context.Context, last *tip, height uint64) (link.Anchor, error) {
	next, _ := slices.BinarySearch(last.rotations, height)
	if next == len(last.rotations) {
		return last.Anchor, nil
	}
	handover, err := c.handover(ctx, last, last.rotations[next])
	if err != nil {
		return link.Anchor{}, err
	}
	anchor, err := c.handoverAnchor(ctx, last, handover)
	if errors.Is(err, errLost) {
		// Gateways need the record all the same. A peer refuses this proof, and its admin must trust the ledger again.
		c.logger.Warn("the former validators' last header is lost", "block", height, "rotation", handover.Height)
		return last.Anchor, nil
	}
	return anchor, err
}

var errLost = errors.New("the node has no header that the former trust root attests")

// handoverAnchor tries the header that followed a rotation, and then the latest, which serves unless
// most of the power has changed hands.
func (s *source) handoverAnchor(ctx context.Context, last *tip, handover *modulev1.Handover) (link.Anchor, error) {
	former, err := attestation.DecodeRoot(handover.FormerRoot)
	if err != nil {
		return link.Anchor{}, err
	}
	if anchor, err := s.anchorOf(ctx, handover, former); err == nil {
		return anchor, nil
	}
	if _, refused := former.CheckAcrossRestarts(last.Encoded); refused != nil {
		return link.Anchor{}, errLost
	}
	return last.Anchor, nil
}

// anchorOf returns the anchor that ended a root: from the module if someone has brought it there, and otherwise from
// the node. It may lack its Header.
func (s *source) anchorOf(
	ctx context.Context, handover *modulev1.Handover, former attestation.Root,
) (anchor link.Anchor, err error) {
	if anchor.Encoded = handover.Anchor; anchor.Encoded == nil {
		if anchor, err = s.node.Anchor(ctx, handover.ChainHeight); err != nil {
			return anchor, err
		}
	}
	anchor.Head, err = former.CheckAcrossRestarts(anchor.Encoded)
	if err == nil && anchor.Head.Blocks <= handover.Height {
		err = errLost
	}
	return anchor, err
}
