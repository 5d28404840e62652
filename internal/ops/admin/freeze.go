package admin

import (
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/registry"
)

// LastFreeze returns what a peer was last frozen for (R15).
func (a *Admin) LastFreeze(ctx context.Context, peer string) (*proof.Evidence, error) {
	kept, err := a.Evidence(ctx, &ledgerv1.EvidenceRequest{Peer: peer})
	if err != nil {
		return nil, err
	}
	said, err := a.accusation(ctx, peer, kept.GetHeight())
	if err != nil {
		return nil, err
	}
	evidence := &proof.Evidence{
		Format: proof.EvidenceFormat, Ledger: peer, Delivery: kept.GetDelivery(), Accusation: said,
	}
	return evidence, evidence.ProveFreeze(ctx, a)
}

// accusation reads the block that froze a peer.
func (a *Admin) accusation(ctx context.Context, peer string, height uint64) (proof.Accusation, error) {
	said := proof.Accusation{Height: height}
	request := &ledgerv1.FollowRequest{
		From: height, To: height, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_NOTICES},
	}
	err := a.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		said.TimeMs = response.GetBlock().GetTimeUnixMs()
		for notice, err := range event.Notices(response.GetBlock().GetNotices()) {
			if err != nil {
				return err
			}
			if notice.Kind == event.Frozen && notice.Peer == peer {
				said.Reason = notice.Text
			}
		}
		return nil
	})
	return said, err
}

// clockLead is how far the evidence showed a frozen peer's clock to be ahead. If the archive cannot give the freeze's
// block, it is the least that pardons the evidence itself. Should that be too little, the next freeze is a recent one.
func (a *Admin) clockLead(ctx context.Context, peer string) (aheadMs uint64, _ error) {
	kept, err := a.Evidence(ctx, &ledgerv1.EvidenceRequest{Peer: peer})
	if err != nil {
		return 0, err
	}
	said, err := a.accusation(ctx, peer, kept.GetHeight())
	if ledger.Refusal(err) {
		var info *ledgerv1.InfoResponse
		info, err = a.Info(ctx, &ledgerv1.InfoRequest{})
		said.TimeMs = info.GetTimeUnixMs()
	}
	return uint64(max(kept.GetAttestedUnixMs(), said.TimeMs) - said.TimeMs), err
}

// Thaw takes deliveries from a frozen peer again. Nothing that it has attested so far freezes it any more.
// The height is zero if it was thawed already.
func (a *Admin) Thaw(ctx context.Context, peer string) (uint64, error) {
	aheadMs, err := a.clockLead(ctx, peer)
	if err != nil {
		return 0, err
	}
	isThawed := func() bool {
		now, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
		return err == nil && slices.ContainsFunc(now.GetRoutes(), func(r *ferryv1.RouteStatus) bool {
			return r.GetPeer() == peer && r.GetFrozen() == ""
		})
	}
	if _, err := a.Latest(ctx); err != nil || isThawed() {
		return 0, err
	}
	height, err := a.Admin(ctx, registry.Change{Thaw: &registry.Thaw{Peer: peer, AheadMs: aheadMs}})
	if isRefusal(err) && isThawed() {
		return 0, nil
	}
	return height, err
}
