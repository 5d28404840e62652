package offsite

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/archive"
)

// A stop reaches only the generations that Gated lists. So a recovery announces the one that it begins, and then looks
// for an end. A settlement writes the end, and then lists. Whichever comes second sees what the other has written.

func (s *Site) endName() string { return s.fencesPrefix() + "end" }

// changeEverywhere is changeGate in each store, for an object that may be missing.
func (f folder) changeEverywhere(ctx context.Context, name string, change func(store folder, g *gate)) error {
	for _, store := range f.stores() {
		if err := store.changeGate(ctx, name, func(g *gate, _ error) error {
			g.Location = cmp.Or(g.Location, store.location())
			change(store, g)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// Announce has Gated list a generation whose validators have yet to open their gates.
func (s Site) Announce(ctx context.Context, g generation.Generation) error {
	f := folder{&s, g}
	return f.changeEverywhere(ctx, f.stopName(), func(folder, *gate) {})
}

// IsAnnounced reports whether more of the site's stores have word of a generation than may be faulty nodes'.
func (s Site) IsAnnounced(ctx context.Context, g generation.Generation) (bool, error) {
	listed, err := s.List(ctx, folder{&s, g}.stopName(), false)
	return s.IsCorroborated(listed), err
}

// DeclareWhole says that a generation has every block that earlier ones attested, since its restore read the archive
// after their stops. A stopped validator copies one more block before it finds its stop, and that copy shows no loss.
func (s Site) DeclareWhole(ctx context.Context, g generation.Generation) error {
	f := folder{&s, g}
	return f.changeEverywhere(ctx, f.stopName(), func(_ folder, g *gate) { g.Whole = true })
}

// isWhole is false unless a store that answers has that word.
func (r *Reader) isWhole(g generation.Generation) bool {
	return slices.ContainsFunc(folder{r.site, g}.stores(), func(store folder) bool {
		found, _, _ := store.getGate(r.ctx, store.stopName())
		return found.Whole
	})
}

// Join has Rebuild go no further than a block in the generations before a whole one, whose restore ended there. So it
// does before a rehearsal's, beside which the ledger goes on.
func (r *Reader) Join(g generation.Generation, height uint64) {
	if g.Rehearsal || r.isWhole(g) {
		r.joined, r.joinedAt = g, height
	}
}

func (b *rebuilding) isAtJoin() bool {
	return generation.Compare(b.lineage[0].generation, b.joined) < 0 && b.last.GetHeight() == b.joinedAt
}

// End leaves word that no generation is to follow the present ones. It stops none of those.
func (s Site) End(ctx context.Context, key ed25519.PrivateKey, reason string) error {
	return folder{Site: &s}.changeEverywhere(ctx, s.endName(), func(store folder, g *gate) {
		g.Stop = cmp.Or(g.Stop, store.newStop(key, reason))
	})
}

// Revive takes End back.
func (s Site) Revive(ctx context.Context) error {
	return folder{Site: &s}.changeEverywhere(ctx, s.endName(), func(_ folder, g *gate) { g.Stop = nil })
}

// EndOf returns what End has left in any store, or nil.
func (s Site) EndOf(ctx context.Context) (*Stop, error) {
	return folder{Site: &s}.findStop(ctx, s.endName())
}

func (f folder) findStop(ctx context.Context, name string) (*Stop, error) {
	for _, store := range f.stores() {
		found, _, err := store.getGate(ctx, name)
		if found.Stop != nil || err != nil && !errors.Is(err, archive.ErrMissing) {
			return found.Stop, err
		}
	}
	return nil, nil
}
