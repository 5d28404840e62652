package cli

import (
	"context"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

// checkWitnessed has an older member take a fresh block of each ledger that is to approve a newcomer. No backup from
// before then waits for the newcomer at its start, so another must be able to show that the backup is old.
func (s *session) checkWitnessed(ctx context.Context, name string, absent []string) error {
	ledgers, err := s.chosen()
	if err != nil || s.network.Ledger(name) != nil {
		return err
	}
	for _, l := range ledgers {
		var older []string
		for _, other := range s.network.Ledgers {
			if other.Name != l.Name && !other.Retired && !slices.Contains(absent, other.Name) {
				older = append(older, other.Name)
			}
		}
		if len(older) == 0 || l.TrustRoot != nil {
			continue
		}
		if err := s.asAdmin(l.Name, func(client *admin.Admin) error { return client.AwaitWitness(ctx) }); err != nil {
			return hint.Next(fmt.Errorf("%s would be the only witness of %s: %w", name, l.Name, err),
				"nothing was changed: start or reconnect one of %s, or name them all with --without", hint.Some(older))
		}
	}
	return nil
}
