package host

import (
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// acknowledge says whether an attested block is in the ledger's history. Its validators may have signed another before
// a recovery, and former ones can sign anything. Anyone may ask, so it reads only blocks that they have attested, and
// one at a time.
func (h *Host) acknowledge(ctx context.Context, r reading, untrusted, signers []byte) memberv1.Block {
	switch attested, err := h.config.Verifiers.Attested(r.roles.registry.Root, untrusted); {
	case err != nil:
		return h.acknowledgeFormer(ctx, r, untrusted, signers)
	case attested.Height <= r.height:
		return h.compareOwn(ctx, r, r.roles.registry.Root, attested)
	case attested.TimeMs < r.block.GetTimeUnixMs():
		return memberv1.Block_BLOCK_DISOWNED // Block time never falls.
	}
	return memberv1.Block_BLOCK_UNKNOWN
}

func (h *Host) acknowledgeFormer(ctx context.Context, r reading, untrusted, signers []byte) memberv1.Block {
	verifiers := h.config.Verifiers
	root, err := route.DecodeTrustRoot(signers)
	if err != nil || root.Kind != r.roles.registry.Root.Kind || verifiers.CheckRoot(root) != nil {
		return memberv1.Block_BLOCK_UNKNOWN
	}
	var left uint64
	switch attested, err := verifiers.Attested(root, untrusted); {
	case err != nil || !h.inTurn(ctx, func() (served bool) {
		left, served = h.leftOfficeBy(r.roles.registry.Rotations, root)
		return served
	}):
		return memberv1.Block_BLOCK_UNKNOWN
	case attested.Height > left:
		return memberv1.Block_BLOCK_DISOWNED
	default:
		return h.compareOwn(ctx, r, root, attested)
	}
}

// leftOfficeBy returns a rotation after which a former set has attested no block. Where a rotation cannot be read, it
// may have seated that set again.
func (h *Host) leftOfficeBy(rotations []uint64, former route.TrustRoot) (height uint64, served bool) {
	for i, ended := range slices.Backward(rotations) {
		seated, err := []route.TrustRoot{h.config.FirstValidators}, error(nil)
		if i > 0 {
			seated, err = h.seatedAt(rotations[i-1 : i])
		}
		if slices.ContainsFunc(seated, former.Equal) {
			return max(height, ended), true
		} else if err != nil {
			height = max(height, ended)
		}
	}
	return 0, false
}

// compareOwn compares all that an attestation says of a block.
func (h *Host) compareOwn(ctx context.Context, r reading, by route.TrustRoot, attested route.Attested) memberv1.Block {
	var own *ledgerv1.Block
	if !h.inTurn(ctx, func() bool {
		record, err := h.record(ctx, r.Publication, attested.Height)
		own = record
		return err == nil
	}) {
		return memberv1.Block_BLOCK_UNKNOWN
	}
	if event.CommitmentOf(own) == attested.Commitment && own.GetTimeUnixMs() == attested.TimeMs {
		return memberv1.Block_BLOCK_OWN
	}
	// Under rules 1, CometBFT attested a block with the time of the next.
	if stored, err := h.config.Verifiers.Attested(by, own.GetAttestation()); err == nil && stored == attested {
		return memberv1.Block_BLOCK_OWN
	}
	return memberv1.Block_BLOCK_DISOWNED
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
