package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

// witnessedWithin is ten times what a node takes to tell its keepers. Nothing marks a keeper that will never answer.
const witnessedWithin, askKeptEvery = 20 * time.Second, 250 * time.Millisecond

// ErrUnwitnessed refuses a new peer.
var ErrUnwitnessed = errors.New("would be the only witness")

type absentKey struct{}

// WithAbsent returns a context in which a new peer is registered although these members are absent.
func WithAbsent(ctx context.Context, members []string) context.Context {
	return context.WithValue(ctx, absentKey{}, members)
}

// checkWitnessed has an older peer take a fresh block before a new one is registered. No backup from before then waits
// for the newcomer at its start, so another must be able to show that the backup is old.
func (a *Admin) checkWitnessed(ctx context.Context, current *registry.Registry, newcomer string) error {
	absent, _ := ctx.Value(absentKey{}).([]string)
	gone, err := a.Gone(ctx)
	if err != nil {
		return err
	}
	absent = slices.Concat(absent, gone)
	var older []string
	for _, peer := range current.Peers {
		if l := a.network.Ledger(peer.Name); (l == nil || !l.Retired) && !slices.Contains(absent, peer.Name) {
			older = append(older, peer.Name)
		}
	}
	if len(older) == 0 || a.Ledger.TrustRoot != nil {
		return nil
	}
	if err := a.awaitWitness(ctx, newcomer); err != nil {
		return hint.Next(fmt.Errorf("%s %w of %s: %w", newcomer, ErrUnwitnessed, a.Ledger.Name, err),
			"start or reconnect one of %s, or name them all with --without", hint.Some(older))
	}
	return nil
}

// awaitWitness has the ledger make a block, and returns once any member but one holds its attestation.
func (a *Admin) awaitWitness(ctx context.Context, except string) error {
	info, err := a.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return err
	}
	if _, err := a.Latest(ctx); err != nil {
		return err
	}
	nodes, enough := ledger.NodesOf(a.Ledger), directory.EnoughSeats(a.Ledger)
	for began := time.Now(); ; {
		err := sighting.CheckKept(ctx, nodes, enough, a.config.Key, info.GetHeight()+1, except)
		if err == nil || time.Since(began) > witnessedWithin || !wake.Sleep(ctx, askKeptEvery) {
			return err
		}
	}
}
