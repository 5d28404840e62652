package adapter_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/examples/notary"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/txn"
)

// picky is a node that refuses every transaction while it is told to.
type picky struct {
	chain.Chain
	refusing atomic.Bool
}

func (p *picky) Submit(ctx context.Context, txs []*broker.Tx) error {
	if p.refusing.Load() {
		return errors.New("the gas price is too low")
	}
	return p.Chain.Submit(ctx, txs)
}

func TestAnAdapterSaysWhyItsChainTakesNothing(t *testing.T) {
	world := ledgertest.NewWorld()
	world.Verifiers = chain.NewVerifiers(map[string]chain.Verifier{notary.Kind: notary.Verifier{}})
	spec := adaptertest.SpecOf(world.Spec)
	running, err := notary.Start(t.Context(), spec, identity.NewKey())
	if err != nil {
		t.Fatal(err)
	}
	node := &picky{Chain: running}
	node.refusing.Store(true)
	client, err := ledger.Dial(ledger.Config{
		Network: spec.Network, Name: spec.Ledger, Nodes: adaptertest.Start(t, spec, node).Nodes, Key: world.Admin,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	awaitTrouble := func(want string) {
		t.Helper()
		for ; ; time.Sleep(10 * time.Millisecond) {
			routes, err := client.Routes(ctx, &ledgerv1.RoutesRequest{})
			if ctx.Err() != nil {
				t.Fatalf("the adapter never said %q", want)
			}
			var said string
			for _, trouble := range routes.GetTroubles() {
				said += trouble.GetDetail()
			}
			if err == nil && said == want {
				return
			}
		}
	}
	awaitTrouble("")
	done := make(chan error, 1)
	go func() {
		_, _, err := client.Transact(ctx, txn.Op{Kind: txn.Cancel, Service: "echo", Key: "key"})
		done <- err
	}()
	awaitTrouble("its chain keeps refusing a transaction: the gas price is too low")
	node.refusing.Store(false)
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	awaitTrouble("")
}
