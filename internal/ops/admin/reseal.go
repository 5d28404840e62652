package admin

import (
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// Reseal has the present validators attest all that waits for a peer. The height is zero if they already do.
func (a *Admin) Reseal(ctx context.Context, peer string) (last uint64, _ error) {
	for {
		if done, err := a.isResealed(ctx, peer); done || err != nil {
			return last, err
		}
		height, err := a.Admin(ctx, registry.Change{Reseal: peer})
		if refusedAs(err, event.Conflict) { // The log does not say why an approved change was refused.
			if done, _ := a.isResealed(ctx, peer); done {
				return last, nil
			}
		}
		if refusedAs(err, event.TooLate) {
			return last, nil
		} else if err != nil {
			return 0, err
		}
		last = height
	}
}

// isResealed spares admins the approval of a change that could only be refused. It is true if those that they have made
// since the last rotation cover all that waits for a peer, or if one has found nothing left.
func (a *Admin) isResealed(ctx context.Context, peer string) (bool, error) {
	current, err := a.Current(ctx)
	if err != nil || current.Need() == 1 {
		return false, err
	}
	if current, err = a.Latest(ctx); err != nil {
		return false, err
	}
	routes, err := a.Routes(ctx, &ledgerv1.RoutesRequest{})
	at := slices.IndexFunc(routes.GetRoutes(), func(r *ferryv1.RouteStatus) bool { return r.GetPeer() == peer })
	if at < 0 || len(current.Rotations) == 0 {
		return at >= 0, err
	}
	acts, err := a.acts(ctx)
	left := routes.GetRoutes()[at].GetHead() - routes.GetRoutes()[at].GetAcked()
	for _, act := range acts {
		if act.change.Reseal != peer || act.Height <= slices.Max(current.Rotations) {
			continue
		}
		// The only other refusal is that of a name which was not yet a peer's.
		registered := a.madeSince(acts, act.Height, registry.Change{SetPeer: current.Peer(peer)}.Subject(a.Ledger.Name))
		if act.Standing == registry.Refused && len(registered) == 0 {
			left = 0
		} else if act.Standing == registry.Made {
			left -= min(left, registry.MostResealed)
		}
	}
	return left == 0, err
}
