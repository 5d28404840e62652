package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	signaturesOnly   = "signatures-only"
	signaturesAdvice = "give --" + signaturesOnly + " if you know that it has left no history behind"
)

// Some validators may be a moment behind a fresh proof's block.
const acknowledgeWithin = 5 * time.Second

// errUnasked is for an attached ledger that this machine can ask with its admin key, and so must.
var errUnasked = errors.New("the ledger has yet to be asked")

// checkOwned asks the validators in office whether a block is in the history that they have kept.
// Only --signatures-only does without a yes, and no flag overrides a no.
func (a *app) checkOwned(cmd *cobra.Command, known *validators, block *proof.Block, statement []byte) error {
	ctx, l := cmd.Context(), known.ledger
	if l.Traits().Attached {
		if slices.ContainsFunc(admin.Held(known.network, a.layout()), func(held *netfile.Ledger) bool {
			return held.Name == l.Name
		}) {
			return errUnasked
		}
		// Only its admin can ask it, and its validators' stake answers for them only until their root expires.
		if a.standingOf(ctx, known, block.Root) == inOffice {
			return nil
		}
		return unconfirmed(cmd, l, block)
	}
	vouched := trustsRetired(cmd) || known.named && block.Root.Equal(known.roots[0])
	asked := a.viewsOf(ctx, known)
	signed := route.Credential{
		Root: block.Root, Attestation: route.ReadProof(new(codec.NewReader(statement))).Attestation,
	}
	for began := time.Now(); ; {
		switch said := askOwned(ctx, known.network, asked, signed); {
		case said == memberv1.Block_BLOCK_OWN:
			return nil
		case said == memberv1.Block_BLOCK_DISOWNED:
			return hint.Next(fmt.Errorf("NOT proven: %w: keys of %s signed it, but its validators disown that block %d",
				proof.ErrDisowned, l.Name, block.Height), disownedAdvice)
		case vouched && said == memberv1.Block_BLOCK_UNKNOWN && disownsAny(ctx, known.network, asked, block.Rotations):
			return hint.Next(fmt.Errorf("NOT proven: %w: the validators of %s disown a rotation that leads to its "+
				"signers", proof.ErrDisowned, l.Name), disownedAdvice)
		case takesSignatures(cmd) || time.Since(began) > acknowledgeWithin || !wake.Sleep(ctx, askAgainAfter):
			return unconfirmed(cmd, l, block)
		}
	}
}

// unconfirmed judges a block of which nothing is known but that its signatures hold.
func unconfirmed(cmd *cobra.Command, l *netfile.Ledger, block *proof.Block) error {
	if !takesSignatures(cmd) {
		return hint.Next(fmt.Errorf("NOT proven: the validators of %s signed it, and now cannot show block %d",
			l.Name, block.Height), signaturesAdvice)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Only the signatures are checked: %s has not confirmed that block %d is still in "+
		"its history.\n", l.Name, block.Height)
	return nil
}

func takesSignatures(cmd *cobra.Command) bool {
	given, _ := cmd.Flags().GetBool(signaturesOnly) // the flag is of that type
	return given
}

// askOwned returns that a block is disowned if any view says so, and that it is the ledger's own only if all do.
func askOwned(
	ctx context.Context, network *netfile.Network, views directory.Views, block route.Credential,
) memberv1.Block {
	var said []memberv1.Block
	for i := range views {
		said = append(said, askView(ctx, network, &views[i], block))
	}
	for _, word := range []memberv1.Block{
		memberv1.Block_BLOCK_DISOWNED, memberv1.Block_BLOCK_UNKNOWN, memberv1.Block_BLOCK_UNSPECIFIED,
	} {
		if slices.Contains(said, word) {
			return word
		}
	}
	return memberv1.Block_BLOCK_OWN
}

// askView returns what enough validators say of a block, or BLOCK_UNSPECIFIED if too few answer.
func askView(
	ctx context.Context, network *netfile.Network, l *directory.Ledger, block route.Credential,
) memberv1.Block {
	answers, err := l.Seek(ctx, network, nil, &memberv1.ExchangeRequest{
		Held: directory.Held(network), Attestation: block.Attestation, Signers: block.Root.Encode(),
	})
	if err != nil {
		return memberv1.Block_BLOCK_UNSPECIFIED
	}
	for _, said := range []memberv1.Block{memberv1.Block_BLOCK_DISOWNED, memberv1.Block_BLOCK_OWN} {
		if answers.Agree(func(r *memberv1.ExchangeResponse) bool { return r.Block == said }) {
			return said
		}
	}
	return memberv1.Block_BLOCK_UNKNOWN
}

// disownsAny is for signers whom a ledger does not know. The first false rotation on the way to them is signed by a set
// that it does.
func disownsAny(
	ctx context.Context, network *netfile.Network, views directory.Views, rotations []route.Credential,
) bool {
	return slices.ContainsFunc(rotations, func(rotation route.Credential) bool {
		return askOwned(ctx, network, views, rotation) == memberv1.Block_BLOCK_DISOWNED
	})
}
