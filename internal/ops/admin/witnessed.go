package admin

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
)

// witnessedWithin is ten times what a node takes to tell its keepers. Nothing marks a keeper that will never answer.
const witnessedWithin, askKeptEvery = 20 * time.Second, 250 * time.Millisecond

// AwaitWitness has the ledger make a block, and returns once another member holds its attestation.
func (a *Admin) AwaitWitness(ctx context.Context) error {
	info, err := a.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return err
	}
	if _, err := a.Latest(ctx); err != nil {
		return err
	}
	nodes, enough := ledger.NodesOf(a.Ledger), directory.EnoughSeats(a.Ledger)
	for began := time.Now(); ; {
		err := sighting.CheckKept(ctx, nodes, enough, a.config.Key, info.GetHeight()+1, "")
		if err == nil || time.Since(began) > witnessedWithin || !wake.Sleep(ctx, askKeptEvery) {
			return err
		}
	}
}
