package host_test

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestRetiredKeysAreSoughtAgainAfterAPassingFailure(t *testing.T) {
	t.Parallel()
	f, tries, again := newFixture(t), 0, make(chan struct{})
	f.Stop()
	f.Configure = func(config *host.Config) {
		config.Retire = func(uint64, route.TrustRoot, func() ([]route.TrustRoot, error)) error {
			if tries++; tries == 1 {
				return errors.New("the proof of block 1 is being fetched")
			}
			close(again)
			return nil
		}
	}
	f.Start()
	rotate := txn.Op{Kind: txn.Admin, Body: registry.Change{Rotate: new(f.NextRoot())}.Encode()}
	batch := txn.Batch{Session: ledgertest.NewSession(f.world.Admin), Sequence: 1, Ops: []txn.Op{rotate}}
	f.Host.Offer(batch.Sign(txn.Target{Network: f.world.Network, Ledger: f.world.Ledger}, f.world.Admin), "")
	f.Step()
	f.Step()
	select {
	case <-again:
	case <-f.ctx.Done():
		t.Fatal("the node has not tried again")
	}
}
