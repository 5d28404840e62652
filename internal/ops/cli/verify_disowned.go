package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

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

// checkOwned asks the validators in office whether a block is in the history that they have kept.
// A user who vouches for the signers needs no yes, and so can work offline. No flag overrides a no.
func (a *app) checkOwned(cmd *cobra.Command, known *validators, block *proof.Block, statement []byte) error {
	ctx, l := cmd.Context(), known.ledger
	if l.Traits().Attached {
		return nil
	}
	vouched := trustsRetired(cmd) || known.named && block.Root.Equal(known.roots[0])
	asked := directory.Of(known.network, l).KeptIn(a.layout())
	request := &memberv1.ExchangeRequest{
		DigestOnly: true, Attestation: route.ReadProof(new(codec.NewReader(statement))).Attestation,
		Signers: block.Root.Encode(),
	}
	for began := time.Now(); ; {
		answers, _ := directory.Exchange(ctx, asked, nil, request) // Too few answers agree on nothing.
		switch {
		case answers.Agree(func(r *memberv1.ExchangeResponse) bool { return r.Block == memberv1.Block_BLOCK_DISOWNED }):
			return hint.Next(fmt.Errorf("NOT proven: %w: keys of %s signed it, but its validators disown that block %d",
				proof.ErrDisowned, l.Name, block.Height), disownedAdvice)
		case answers.Agree(func(r *memberv1.ExchangeResponse) bool { return r.Block == memberv1.Block_BLOCK_OWN }):
			return nil
		case vouched:
			fmt.Fprintf(cmd.ErrOrStderr(), "Only the signatures are checked: %s has not confirmed that block %d is "+
				"still in its history.\n", l.Name, block.Height)
			return nil
		case time.Since(began) > acknowledgeWithin || !wake.Sleep(ctx, askAgainAfter):
			return hint.Next(fmt.Errorf("NOT proven: the validators of %s signed it, and now cannot show block %d",
				l.Name, block.Height), "if they have left no history behind, give them as --%s", known.flag)
		}
	}
}
