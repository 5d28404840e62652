package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

// nameApprovers comes before a ledger begins to require approvals, while one admin can still publish a record. Its
// record key alone then moves no peer.
func (s *session) nameApprovers(ctx context.Context, ledger string, need int) error {
	current, err := s.registryOf(ctx, ledger)
	if err != nil || need < 2 || current.Need() > 1 || current.Member(ledger) == nil ||
		current.Versions.Rules < registry.GuardedRules || current.Succession(ledger).Present().Need > 0 {
		return err
	}
	if _, err := current.With(registry.Change{SetApprovals: need}); err != nil {
		return fmt.Errorf("ledger %s: %w", ledger, err)
	}
	return s.publish(ctx, ledger, "name the admins in the record", func(next *draftRecord) error {
		next.Approvals = need
		return nil
	})
}

// announceApprovers follows a change of a ledger's admins, and tells its peers if they go by the former ones.
func (s *session) announceApprovers(ctx context.Context, ledger string) error {
	current, err := s.registryOf(ctx, ledger)
	isRevoked := connect.CodeOf(err) == connect.CodePermissionDenied // The change was to this very key.
	switch {
	case err != nil && !isRevoked:
		return err
	case s.network.Member(ledger) == nil, err == nil && len(current.Handovers) == 0:
		return nil
	case isRevoked || !netfile.Has(s.layout().RecordKey(ledger)):
		s.result.Details["unpublished"] = fmt.Sprintf("peers learn of this once an admin with the record key runs "+
			"`ferry member publish %s`", ledger)
		return nil
	}
	return s.publish(ctx, ledger, "name the admins in the record", func(*draftRecord) error { return nil })
}

func (s *session) registryOf(ctx context.Context, ledger string) (current *registry.Registry, _ error) {
	if _, err := findLedger(s.network, ledger); err != nil {
		return nil, err
	}
	err := s.asAdmin(ledger, func(client *admin.Admin) (err error) {
		current, err = patiently(ctx, func() (*registry.Registry, error) { return client.Latest(ctx) })
		return err
	})
	return current, err
}

// onAdmins is on for a change to a ledger's keys.
func (s *session) onAdmins(
	ctx context.Context, ledger, change string, apply func(*admin.Admin) (uint64, error),
) error {
	if err := s.on(ledger, change, apply); err != nil {
		return err
	}
	return s.announceApprovers(ctx, ledger)
}
