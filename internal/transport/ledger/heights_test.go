package ledger_test

import (
	"context"
	"sync"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/txn"
)

// fourNodes returns a client that never polls, and its nodes by their addresses. They share no transactions.
func fourNodes(t *testing.T, world *ledgertest.World) (*ledger.Client, map[string]*ledgertest.Memory) {
	config := ledger.Config{Network: world.Network, Name: world.Ledger, Key: world.Admin, OnDemand: true}
	nodes := map[string]*ledgertest.Memory{}
	for range 4 {
		node := ledgertest.NewMemory(t, world.Spec)
		nodes[node.Node.Address], config.Nodes = node, append(config.Nodes, node.Node)
	}
	client, err := ledger.Dial(config)
	must(t, err)
	t.Cleanup(client.Close)
	return client, nodes
}

func TestKeepUpLeavesANodeThatLacksABlock(t *testing.T) {
	client, nodes := fourNodes(t, ledgertest.NewWorld())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	moved := make(chan struct{}, 64)
	running.Go(func() { client.KeepUp(ctx, func() { moved <- struct{}{} }) })

	// Whichever node the client is on makes no block, and the others do.
	for len(moved) == 0 && ctx.Err() == nil {
		stuck := client.Node().Address
		for address, node := range nodes {
			if address != stuck {
				node.Step()
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	info, err := client.Info(ctx, &ledgerv1.InfoRequest{})
	must(t, err)
	if highest := client.Highest(ctx); info.Height+2 < highest {
		t.Errorf("the client is on a node at block %d of %d", info.Height, highest)
	}
}

func TestForwardingLeavesANodeThatKeepsBatchesToItself(t *testing.T) {
	world := ledgertest.NewWorld()
	client, _ := fourNodes(t, world)
	batch := txn.Batch{Sequence: 1, Ops: []txn.Op{{Kind: txn.Admin, Body: []byte("{}")}}}
	copy(batch.Session.Signer[:], world.Admin[32:])
	submit := func() {
		response, err := client.Submit(t.Context(), &ledgerv1.SubmitRequest{
			Transactions: [][]byte{batch.Sign(txn.Target{Network: world.Network, Ledger: world.Ledger}, world.Admin)},
		})
		if must(t, err); response.NextSequence != 2 || response.WaitingSequence != 1 {
			t.Fatalf("the node answered %v", response)
		}
	}
	left := func() bool {
		const wait = 10 * time.Second
		return client.Forwarding().Check(t.Context(), batch.Session, 2, time.Now().Add(-wait), wait)
	}
	submit()
	if first := client.Node(); !left() || client.Node() == first {
		t.Fatal("the client stayed on a node whose batch no other has")
	}
	if submit(); left() {
		t.Error("the client left a node whose batch another has")
	}
}
