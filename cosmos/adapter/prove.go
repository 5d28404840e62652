package adapter

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// Block implements chain.Chain.
func (c *Chain) Block(ctx context.Context, height uint64) (*chain.Block, error) {
	// This comes first, so that the record shows every rotation up to it.
	_, provable := c.latest()
	kept, err := c.node.Module.Record(ctx, &modulev1.RecordRequest{Height: height})
	if err != nil {
		return nil, err
	}
	block := new(chain.Block)
	if err := proto.Unmarshal(kept.GetBlock().GetRecord(), block); err != nil {
		return nil, err
	}
	anchor, err := c.anchorFor(ctx, height, kept, provable)
	if err != nil {
		return nil, fmt.Errorf("prove block %d: %w", height, err)
	}
	response, err := c.node.Module.Path(ctx, &modulev1.PathRequest{Height: height, Blocks: anchor.Blocks})
	if err != nil {
		return nil, err
	}
	path := make(tlog.RecordProof, len(response.Path))
	for i := range path {
		copy(path[i][:], response.Path[i])
	}
	block.Attestation = attestation.Attest(ferry.Attested(block), path, anchor.Encoded)
	return block, nil
}

// anchorFor returns an anchor whose log has the block, and which the block's own trust root attests.
//
// The latest header serves for every block since the last rotation. An earlier block needs the header that
// ended its root: from the module if someone has brought it there, and otherwise from the node.
func (c *Chain) anchorFor(
	ctx context.Context, height uint64, kept *modulev1.RecordResponse, provable int64,
) (link.Anchor, error) {
	handover := kept.Handover
	if handover == nil || handover.Anchor == nil && handover.ChainHeight >= provable {
		return c.anchor(ctx, provable)
	}
	root, err := attestation.DecodeRoot(kept.Root)
	if err != nil {
		return link.Anchor{}, err
	}
	if handover.Anchor != nil {
		head, err := root.CheckAcrossRestarts(handover.Anchor)
		return link.Anchor{Encoded: handover.Anchor, Blocks: head.Blocks}, err
	}
	anchor, err := c.handoverAnchor(ctx, handover, provable)
	if errors.Is(err, errLost) {
		// Gateways need the record all the same. A peer refuses this proof, and its admin must trust the ledger again.
		c.logger.Warn("the former validators' last header is lost", "block", height, "rotation", handover.Height)
		return c.anchor(ctx, provable)
	}
	return anchor, err
}

var errLost = errors.New("the node has no header that the former trust root attests")

// handoverAnchor tries the header that followed a rotation, and then the latest, which serves unless
// most of the power has changed hands.
func (c *Chain) handoverAnchor(ctx context.Context, handover *modulev1.Handover, provable int64) (link.Anchor, error) {
	root, err := attestation.DecodeRoot(handover.FormerRoot)
	if err != nil {
		return link.Anchor{}, err
	}
	for _, chainHeight := range []int64{handover.ChainHeight, provable} {
		var anchor link.Anchor
		if anchor, err = c.anchor(ctx, chainHeight); err != nil {
			continue
		}
		if _, refused := root.CheckAcrossRestarts(anchor.Encoded); refused == nil && anchor.Blocks > handover.Height {
			return anchor, nil
		}
		err = errLost
	}
	return link.Anchor{}, err
}

func (c *Chain) anchor(ctx context.Context, chainHeight int64) (link.Anchor, error) {
	if anchor, found := c.anchors.Get(chainHeight); found {
		return anchor, nil
	}
	if chainHeight < firstProvable {
		return link.Anchor{}, errors.New("no header proves that state yet")
	}
	anchor, err := c.node.Anchor(ctx, chainHeight)
	if err == nil {
		c.anchors.Add(chainHeight, anchor)
	}
	return anchor, err
}

// keepAnchors brings the module the proof of each rotation, before the nodes prune what it is made of.
func (c *Chain) keepAnchors(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.moved:
		}
		status, provable := c.latest()
		for _, handover := range status.Unkept {
			if handover.ChainHeight > provable {
				continue
			}
			if err := c.keepAnchor(ctx, handover, provable); err != nil && !errors.Is(err, ferry.ErrDuplicate) {
				c.logger.Debug("cannot keep the proof of a rotation yet", "rotation", handover.Height, "error", err)
			}
		}
	}
}

func (c *Chain) keepAnchor(ctx context.Context, handover *modulev1.Handover, provable int64) error {
	ctx, cancel := context.WithTimeout(ctx, pollLimit)
	defer cancel()
	anchor, err := c.handoverAnchor(ctx, handover, provable)
	if err != nil {
		return err
	}
	account, err := c.payer(ctx)
	if err != nil {
		return err
	}
	msg := &modulev1.MsgKeepAnchor{Sender: account.Address, Height: handover.Height, Anchor: anchor.Encoded}
	return c.send(ctx, account, fmt.Sprint("anchor ", handover.Height), ferry.BytesGas(len(msg.Anchor)), msg)
}
