package adapter

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// keepAnchors brings the module the proof of each rotation, before the nodes prune what it is made of.
func (c *Chain) keepAnchors(ctx context.Context) {
	kept := map[uint64]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.moved:
		}
		last, err := c.latest()
		if err != nil {
			continue
		}
		for _, rotation := range last.rotations[max(0, len(last.rotations)-ferry.RecentRotations):] {
			if kept[rotation] {
				continue
			}
			kept[rotation], err = c.keepAnchor(ctx, last, rotation)
			if err != nil && !errors.Is(err, ferry.ErrDuplicate) {
				c.logger.Debug("cannot keep the proof of a rotation yet", "rotation", rotation, "error", err)
			}
		}
	}
}

// keepAnchor reports whether the module already has it.
func (c *Chain) keepAnchor(ctx context.Context, last *tip, rotation uint64) (kept bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollLimit)
	defer cancel()
	handover, err := c.handover(ctx, last, rotation)
	if err != nil || handover.Anchor != nil {
		return err == nil, err
	}
	anchor, err := c.handoverAnchor(ctx, last, handover)
	if err != nil {
		return false, err
	}
	account, err := c.payer(ctx)
	if err != nil {
		return false, err
	}
	msg := &modulev1.MsgKeepAnchor{Sender: account.Address, Height: rotation, Anchor: anchor.Encoded}
	return false, c.send(ctx, account, fmt.Sprint("anchor ", rotation), ferry.BytesGas(len(msg.Anchor)), msg)
}
