package adapter_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"go.uber.org/goleak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/examples/notary"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// restored is a node that can be put back to an old block, and that does not know it is behind.
type restored struct {
	chain.Chain
	// ceiling, unless it is zero, is the last block that it has. reports counts the times that it has said so.
	ceiling, reports atomic.Uint64
}

func (r *restored) Await(ctx context.Context, seen chain.Progress) (chain.Progress, error) {
	for {
		now, err := r.Chain.Await(ctx, seen)
		if ceiling := r.ceiling.Load(); ceiling > 0 {
			now = chain.Progress{Executed: min(now.Executed, ceiling), Final: min(now.Final, ceiling)}
			r.reports.Add(1)
		}
		if err != nil || now != seen {
			return now, err
		}
		time.Sleep(notary.Interval)
	}
}

func TestANodeThatGoesBackIsNotServedUntilItCatchesUp(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	world := ledgertest.NewWorld()
	world.Verifiers = chain.NewVerifiers(map[string]chain.Verifier{notary.Kind: notary.Verifier{}})
	spec := adaptertest.SpecOf(world.Spec)
	running, err := notary.Start(t.Context(), spec, identity.NewKey())
	must(err)
	node := &restored{Chain: running}
	nodes := adaptertest.Start(t, spec, node).Nodes
	client, err := ledger.Dial(ledger.Config{
		Network: spec.Network, Name: spec.Ledger, Nodes: nodes, Key: world.Gateway,
	})
	must(err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	var shown uint64
	// askUntil fails the test if an answer is from an older block than an earlier one.
	askUntil := func(done func(err error) bool) {
		t.Helper()
		for ; ; time.Sleep(time.Millisecond) {
			info, err := client.Info(ctx, &ledgerv1.InfoRequest{})
			if must(ctx.Err()); err == nil && info.GetHeight() < shown {
				t.Fatalf("the adapter answered from block %d after block %d", info.GetHeight(), shown)
			}
			if shown = max(shown, info.GetHeight()); done(err) {
				return
			}
		}
	}
	askUntil(func(error) bool { return shown >= 10 })
	node.ceiling.Store(3)
	askUntil(func(err error) bool {
		return node.reports.Load() > 80 && connect.CodeOf(err) == connect.CodeUnavailable
	})
	before := shown
	node.ceiling.Store(0)
	askUntil(func(error) bool { return shown > before })
}
