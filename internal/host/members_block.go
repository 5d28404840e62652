package host

import (
	"context"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// acknowledge says whether an attested block is in the ledger's history, since its validators may have signed another
// before a recovery. Anyone may ask, so it reads only blocks that they have attested, and one at a time.
func (h *Host) acknowledge(ctx context.Context, r reading, untrusted, signers []byte) memberv1.Block {
	switch attested, err := h.config.Verifiers.Attested(r.roles.registry.Root, untrusted); {
	case err != nil && h.disownsFormer(ctx, r, untrusted, signers):
		return memberv1.Block_BLOCK_DISOWNED
	case err != nil:
	case attested.Height <= r.height:
		return h.compareOwn(ctx, r, attested)
	case attested.TimeMs < r.block.GetTimeUnixMs():
		return memberv1.Block_BLOCK_DISOWNED // Block time never falls.
	}
	return memberv1.Block_BLOCK_UNKNOWN
}

// disownsFormer reports whether former validators have signed a block that the ledger has not made. There is no yes for
// them, since they could sign a true block again with another time.
func (h *Host) disownsFormer(ctx context.Context, r reading, untrusted, signers []byte) bool {
	verifiers := h.config.Verifiers
	root, err := route.DecodeTrustRoot(signers)
	if err != nil || root.Kind != r.roles.registry.Root.Kind || verifiers.CheckRoot(root) != nil {
		return false
	}
	attested, err := verifiers.Attested(root, untrusted)
	handedOverAt := func(height uint64) bool {
		block, _ := h.Kept(height) // A proof that is lacking attests nothing.
		_, err := verifiers.Attested(root, block.GetAttestation())
		return err == nil
	}
	return err == nil && h.inTurn(ctx, func() bool {
		return slices.ContainsFunc(r.roles.registry.Rotations, handedOverAt)
	}) && (attested.Height > r.height || h.compareOwn(ctx, r, attested) == memberv1.Block_BLOCK_DISOWNED)
}

func (h *Host) compareOwn(ctx context.Context, r reading, attested route.Attested) memberv1.Block {
	var own route.Hash
	switch found := h.inTurn(ctx, func() bool {
		record, err := h.record(ctx, r.Publication, attested.Height)
		own = route.Commit(record.GetStatements()).Root()
		return err == nil
	}); {
	case !found:
		return memberv1.Block_BLOCK_UNKNOWN
	case own != attested.Commitment:
		return memberv1.Block_BLOCK_DISOWNED
	}
	return memberv1.Block_BLOCK_OWN
}

// inTurn is false if the caller has gone before its turn.
func (h *Host) inTurn(ctx context.Context, read func() bool) bool {
	select {
	case h.acknowledging <- struct{}{}:
		defer func() { <-h.acknowledging }()
		return read()
	case <-ctx.Done():
		return false
	}
}
