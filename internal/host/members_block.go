package host

import (
	"context"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// acknowledge says whether an attested block is in the ledger's history, since its validators may have signed another
// before a recovery. Anyone may ask, so it reads only blocks that they have attested, and one at a time.
func (h *Host) acknowledge(ctx context.Context, r reading, untrusted []byte) memberv1.Block {
	attested, err := h.config.Verifiers.Attested(r.roles.registry.Root, untrusted)
	if err == nil && attested.Height > r.height && attested.TimeMs < r.block.GetTimeUnixMs() {
		return memberv1.Block_BLOCK_DISOWNED // Block time never falls.
	} else if err != nil || attested.Height > r.height {
		return memberv1.Block_BLOCK_UNKNOWN
	}
	select {
	case h.acknowledging <- struct{}{}:
		defer func() { <-h.acknowledging }()
	case <-ctx.Done():
		return memberv1.Block_BLOCK_UNKNOWN
	}
	switch own, err := h.record(ctx, r.Publication, attested.Height); {
	case err != nil:
		return memberv1.Block_BLOCK_UNKNOWN
	case route.Commit(own.GetStatements()).Root() != attested.Commitment:
		return memberv1.Block_BLOCK_DISOWNED
	}
	return memberv1.Block_BLOCK_OWN
}
