package offsite

import (
	"context"
	"slices"
)

// IsCopyOf reports whether a site has another's open gates, and none of its own. It is false of one that is silent.
func (s Site) IsCopyOf(ctx context.Context, original Site) bool {
	gates := s.latestGates(ctx)
	opensOnly := func(in, not Site) bool {
		return slices.ContainsFunc(gates, func(g gate) bool {
			return g.MovedTo == "" && in.Archive().Includes(g.Location) && !not.Archive().Includes(g.Location)
		})
	}
	return opensOnly(original, s) && !opensOnly(s, original)
}

// WasLeftFor reports whether a validator has gone from this site to another, by a move after some edition.
func (s Site) WasLeftFor(ctx context.Context, next Site, after uint64) bool {
	return slices.ContainsFunc(s.latestGates(ctx), func(g gate) bool {
		return g.Edition > after && next.Archive().Includes(g.MovedTo) && !s.Archive().Includes(g.MovedTo)
	})
}

// latestGates has those of the last generation that has any. It has none if the site falls silent.
func (s Site) latestGates(ctx context.Context) (gates []gate) {
	all := s.in(s.Archive().Everywhere())
	generations, _ := all.Gated(ctx) // A store of several may be lost.
	for _, g := range slices.Backward(generations) {
		listed, err := all.List(ctx, folder{all, g}.gatesPrefix(), false)
		for _, o := range listed {
			if read, _, err := (folder{all.in(all.StoreOf(o)), g}).getGate(ctx, o.Name); isSilence(err) {
				return nil
			} else if err == nil {
				gates = append(gates, read)
			}
		}
		if err != nil || len(gates) > 0 {
			break
		}
	}
	return gates
}
