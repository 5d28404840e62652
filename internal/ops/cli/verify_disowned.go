package cli

import (
	"context"
	"fmt"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// Some validators may be a moment behind a fresh proof's block.
const acknowledgeWithin = 5 * time.Second

// checkOwned asks the validators in office whether a block that they signed is in the history that they have kept.
func (a *app) checkOwned(ctx context.Context, known *validators, block *proof.Block, statement []byte) error {
	l := known.ledger
	if l.Traits().Attached || known.named && block.Root.Equal(known.roots[0]) {
		return nil
	}
	asked := directory.Of(known.network, l).KeptIn(a.layout())
	request := &memberv1.ExchangeRequest{
		DigestOnly: true, Attestation: route.ReadProof(new(codec.NewReader(statement))).Attestation,
	}
	for began := time.Now(); ; {
		answers, _ := directory.Exchange(ctx, asked, nil, request) // Too few answers agree on nothing.
		switch {
		case answers.Agree(func(r *memberv1.ExchangeResponse) bool { return r.Block == memberv1.Block_BLOCK_DISOWNED }):
			return hint.Next(fmt.Errorf("NOT proven: %w: the validators of %s signed it, and now have another block %d",
				proof.ErrDisowned, l.Name, block.Height), disownedAdvice)
		// The last release does not understand the question.
		case answers.Agree(func(r *memberv1.ExchangeResponse) bool { return r.Block <= memberv1.Block_BLOCK_OWN }):
			return nil
		case time.Since(began) > acknowledgeWithin || !wake.Sleep(ctx, askAgainAfter):
			return hint.Next(fmt.Errorf("NOT proven: the validators of %s signed it, and now cannot show block %d",
				l.Name, block.Height), "if they have left no history behind, give them as --%s", known.flag)
		}
	}
}
