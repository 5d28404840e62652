package adapter

import (
	"fmt"

	"tidewater.example/ferry/chain"
)

func attestedOf(block *chain.Block) chain.Attested {
	commitment := chain.Commitment(block.GetStatements())
	return chain.Attested{Height: block.GetHeight(), TimeMs: block.GetTimeUnixMs(), Commitment: commitment}
}

// checkShown tells a chain that has dropped the last block shown from a node that is only behind.
func (f *follower) checkShown() error {
	height := min(f.at.Final, f.shown.GetHeight())
	if height == 0 {
		return nil
	}
	block, err := blocks{f.ctx, f.Chain}.Block(height)
	if err != nil {
		return err
	}
	has, shown := attestedOf(block), attestedOf(f.shown)
	if has.TimeMs > shown.TimeMs || has.Height == shown.Height && has != shown {
		return fmt.Errorf("block %d is gone: %w", shown.Height, chain.ErrRewound)
	}
	return nil
}
