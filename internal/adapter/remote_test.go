package adapter_test

import (
	"context"
	"fmt"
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

// distant is a node that counts the requests for the held pairs, their counters and their calls.
type distant struct {
	chain.Chain
	requests atomic.Int64
}

type distantState struct {
	chain.State
	node *distant
}

func (d *distant) State(ctx context.Context, height uint64) (chain.State, error) {
	state, err := d.Chain.State(ctx, height)
	return distantState{state, d}, err
}

func (s distantState) Get(ctx context.Context, key []byte) ([]byte, error) {
	if tag := key[0]; tag == 'h' || tag == 'p' || tag == 'i' {
		s.node.requests.Add(1)
	}
	return s.State.Get(ctx, key)
}

func (s distantState) GetMany(ctx context.Context, keys [][]byte) (values [][]byte, err error) {
	s.node.requests.Add(1)
	values = make([][]byte, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		values[i], err = s.State.Get(ctx, keys[i])
	}
	return values, err
}

func TestAWorkersBacklogIsReadInAFewRequests(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const lanes, callsOnEach = 250, 3
	world := ledgertest.NewWorld("peer")
	world.Verifiers = chain.NewVerifiers(map[string]chain.Verifier{notary.Kind: notary.Verifier{}})
	spec := adaptertest.SpecOf(world.Spec)
	running, err := notary.Start(t.Context(), spec, identity.NewKey())
	must(err)
	batch := txn.Batch{Session: ledgertest.NewSession(world.Gateway), Sequence: 1}
	for i := range lanes * callsOnEach {
		op := ledgertest.Send(world.Ledger, "worker", fmt.Sprint(i), []byte{byte(i % lanes)})
		op.Lane = uint8(i % lanes)
		batch.Ops = append(batch.Ops, op)
	}
	peer := world.NewPeer(t, "peer", running.AddKey(identity.NewKey()))
	for _, raw := range peer.Block(batch.Sign(txn.Target{Network: world.Network, Ledger: "peer"}, world.Gateway)) {
		tx, err := broker.Parse(world.Network, world.Ledger, raw)
		must(err)
		must(running.Submit(t.Context(), []*broker.Tx{tx}))
	}
	node := &distant{Chain: running}
	client, err := ledger.Dial(ledger.Config{
		Network: spec.Network, Name: spec.Ledger, Nodes: adaptertest.Start(t, spec, node).Nodes, Key: world.Gateway,
	})
	must(err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	var held *ledgerv1.HeldResponse
	for ; len(held.GetPairs()) < lanes; time.Sleep(time.Millisecond) {
		must(ctx.Err())
		node.requests.Store(0)
		held, _ = client.Held(ctx, &ledgerv1.HeldRequest{Service: "worker"})
	}
	listing := node.requests.Swap(0)
	request := &ledgerv1.InboxRequest{Service: "worker"}
	for _, pair := range held.Pairs {
		request.Pairs = append(request.Pairs,
			&ledgerv1.InboxRead{Pair: pair.Pair, Round: pair.Round, After: 1, Limit: 9})
	}
	read, err := client.Inbox(ctx, request)
	must(err)
	if reading := node.requests.Load(); listing > 4 || reading > 4 || len(read.Inboxes) != lanes {
		t.Errorf("the list took %d requests, and %d inboxes took %d", listing, len(read.Inboxes), reading)
	}
	for _, inbox := range read.Inboxes {
		if calls := inbox.Calls; len(calls) != callsOnEach-1 || uint32(calls[0].Payload[0]) != inbox.Pair.Pair.Lane {
			t.Fatalf("an inbox is %v", inbox)
		}
	}
}
