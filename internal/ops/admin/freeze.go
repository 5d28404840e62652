package admin

import (
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/registry"
)

// LastFreeze returns what a peer was last frozen for, and how far that showed its clock to be ahead (R15).
func (a *Admin) LastFreeze(ctx context.Context, peer string) (_ *proof.Evidence, aheadMs uint64, _ error) {
	kept, err := a.Evidence(ctx, &ledgerv1.EvidenceRequest{Peer: peer})
	if err != nil {
		return nil, 0, err
	}
	said := proof.Accusation{Height: kept.GetHeight()}
	request := &ledgerv1.FollowRequest{
		From: said.Height, To: said.Height, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_NOTICES},
	}
	err = a.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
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
	if err != nil {
		return nil, 0, err
	}
	evidence := &proof.Evidence{
		Format: proof.EvidenceFormat, Ledger: peer, Delivery: kept.GetDelivery(), Accusation: said,
	}
	return evidence, uint64(max(kept.GetAttestedUnixMs(), said.TimeMs) - said.TimeMs), evidence.ProveFreeze(ctx, a)
}

// Thaw takes deliveries from a frozen peer again. Nothing that it has attested so far freezes it any more.
// The height is zero if it was thawed already.
func (a *Admin) Thaw(ctx context.Context, peer string) (uint64, error) {
	_, aheadMs, err := a.LastFreeze(ctx, peer)
	if err != nil {
		return 0, err
	}
	return a.unless(ctx, registry.Change{Thaw: &registry.Thaw{Peer: peer, AheadMs: aheadMs}}, func() bool {
		now, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
		return err == nil && slices.ContainsFunc(now.GetRoutes(), func(r *ferryv1.RouteStatus) bool {
			return r.GetPeer() == peer && r.GetFrozen() == ""
		})
	})
}
