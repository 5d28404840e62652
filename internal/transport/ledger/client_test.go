package ledger_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"go.uber.org/goleak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, world *ledgertest.World, nodes ...ledger.Node) (context.Context, *ledger.Client) {
	client, err := ledger.Dial(ledger.Config{
		Network: world.Network, Name: world.Ledger, Nodes: nodes, Key: world.Admin,
	})
	must(t, err)
	t.Cleanup(client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, client
}

// proxy stands before a node. It can go silent, and can break each connection after so many bytes.
type proxy struct {
	ledger.Node
	silent atomic.Bool
	// delay is added in each direction.
	delay atomic.Int64
	// dialled says that it has had a connection.
	dialled atomic.Bool
	// open counts its connections.
	open atomic.Int64
}

func (p *proxy) pipe(to io.Writer, from io.Reader) {
	buffer := make([]byte, 4096)
	for {
		n, err := from.Read(buffer)
		if time.Sleep(time.Duration(p.delay.Load())); !p.silent.Load() {
			_, _ = to.Write(buffer[:n])
		}
		if err != nil {
			return
		}
	}
}

func newProxy(t *testing.T, node ledger.Node, breakAfter int64) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	p := &proxy{Node: node}
	p.Address = listener.Addr().String()
	var running sync.WaitGroup
	t.Cleanup(func() { listener.Close(); running.Wait() })
	running.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.dialled.Store(true)
			server, err := net.Dial("tcp", node.Address)
			if err != nil {
				client.Close()
				continue
			}
			p.open.Add(1)
			running.Go(func() { defer p.open.Add(-1); defer server.Close(); p.pipe(server, client) })
			running.Go(func() { defer client.Close(); p.pipe(client, io.LimitReader(server, breakAfter)) })
		}
	})
	return p
}

func TestAClientLeavesABadNode(t *testing.T) {
	faults := map[string]func(*ledgertest.Memory, *proxy){
		"stopped":     func(node *ledgertest.Memory, _ *proxy) { node.Stop() },
		"catching up": func(node *ledgertest.Memory, _ *proxy) { node.Host.SetServing(false) },
		"silent":      func(_ *ledgertest.Memory, p *proxy) { p.silent.Store(true) },
		"lagging":     func(*ledgertest.Memory, *proxy) {},
	}
	for name, fault := range faults {
		// setUp has a client on a node at height 3, and another node at height 9.
		setUp := func(t *testing.T) (context.Context, *ledger.Client, func()) {
			t.Parallel()
			world := ledgertest.NewWorld()
			bad, good := ledgertest.NewMemory(t, world.Spec), ledgertest.NewMemory(t, world.Spec)
			bad.Now = time.Now()
			good.Now = bad.Now
			before := newProxy(t, bad.Node, 1<<40)
			ctx, client := dial(t, world, before.Node, good.Node)
			if client.Node() != before.Node {
				client.Move()
			}
			for range 3 {
				bad.Step()
				good.Step()
			}
			return ctx, client, func() {
				fault(bad, before)
				for range 6 {
					good.Step()
				}
			}
		}
		t.Run(name+"/Follow", func(t *testing.T) {
			ctx, client, strike := setUp(t)
			next := uint64(1)
			must(t, client.Follow(ctx, &ledgerv1.FollowRequest{From: 1, To: 9},
				func(response *ledgerv1.FollowResponse) error {
					if height := response.GetBlock().GetHeight(); height != next {
						t.Errorf("got block %d, want %d", height, next)
					}
					if next++; next == 4 {
						strike()
					}
					return nil
				}))
			if next != 10 {
				t.Errorf("Follow ended before block %d", next)
			}
		})
		if name == "lagging" {
			continue // one read cannot tell
		}
		t.Run(name+"/Info", func(t *testing.T) {
			ctx, client, strike := setUp(t)
			first := client.Node()
			strike()
			info, err := client.Info(ctx, &ledgerv1.InfoRequest{})
			if must(t, err); info.GetHeight() != 9 || client.Node() == first {
				t.Errorf("the answer is from height %d, and the client is on %v", info.GetHeight(), client.Node())
			}
		})
	}
}

func TestAStreamMovesToTheNearNode(t *testing.T) {
	world := ledgertest.NewWorld("peer")
	world.Admin = world.Relays["peer"] // the key that dial uses
	a, b := newProxy(t, ledgertest.NewMemory(t, world.Spec).Node, 1<<40),
		newProxy(t, ledgertest.NewMemory(t, world.Spec).Node, 1<<40)
	ctx, client := dial(t, world, a.Node, b.Node)
	far := map[ledger.Node]*proxy{a.Node: a, b.Node: b}[client.Node()]
	far.delay.Store(int64(80 * time.Millisecond))
	stream, err := client.Carry(ctx)
	must(t, err)
	defer stream.Close()
	for err == nil {
		_, err = stream.Receive()
	}
	if must(t, ctx.Err()); client.Node() == far.Node {
		t.Errorf("the stream ended with %v, and the client is still on the far node", err)
	}
}

func TestAQuietCarryEnds(t *testing.T) {
	ends := map[string]func(*ledger.Client, context.CancelFunc){
		"with its context": func(_ *ledger.Client, cancel context.CancelFunc) { cancel() },
		"at a move":        func(client *ledger.Client, _ context.CancelFunc) { client.Move() },
	}
	for name, end := range ends {
		t.Run(name, func(t *testing.T) {
			world := ledgertest.NewWorld("peer")
			world.Admin = world.Relays["peer"] // the key that dial uses
			ctx, client := dial(t, world, ledgertest.NewMemory(t, world.Spec).Node,
				ledgertest.NewMemory(t, world.Spec).Node)
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			stream, err := client.Carry(ctx)
			must(t, err)
			defer stream.Close()
			must(t, stream.Send(&ledgerv1.CarryRequest{Echo: 1}))
			_, err = stream.Receive()
			must(t, err)
			// The delay lets Receive block first. Too short a one would only weaken the test.
			time.AfterFunc(50*time.Millisecond, func() { end(client, cancel) })
			if _, err := stream.Receive(); err == nil || ledger.Refusal(err) {
				t.Errorf("got %v, want the end of the stream", err)
			}
		})
	}
}

func TestFollowSurvivesBreaksInMidMessage(t *testing.T) {
	world := ledgertest.NewWorld("peer")
	node := ledgertest.NewMemory(t, world.Spec)
	const blocks, calls = 20, 250
	for range blocks {
		// Refusals make the results some kilobytes long.
		batch := txn.Batch{Session: ledgertest.NewSession(world.Gateway), Sequence: 1}
		for range calls {
			batch.Ops = append(batch.Ops, ledgertest.Send("nowhere", "echo", "key", nil))
		}
		node.Host.Offer(batch.Sign(txn.Target{Network: world.Network, Ledger: world.Ledger}, world.Gateway), "")
		node.Step()
	}
	ctx, client := dial(t, world, newProxy(t, node.Node, 40_000).Node)
	results, size := 0, 0
	request := &ledgerv1.FollowRequest{
		From: 1, To: blocks, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_RESULTS},
	}
	must(t, client.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		size += len(response.GetBlock().GetResults())
		for batch, err := range event.Results(response.GetBlock().GetResults()) {
			must(t, err)
			results += len(batch.Results)
		}
		return nil
	}))
	if results != blocks*calls || size < 80_000 {
		t.Errorf("got %d results in %d bytes, want %d over several connections", results, size, blocks*calls)
	}
}

func TestARefusalIsNotRetriedElsewhere(t *testing.T) {
	world := ledgertest.NewWorld()
	a, b := ledgertest.NewMemory(t, world.Spec), ledgertest.NewMemory(t, world.Spec)
	ctx, client := dial(t, world, a.Node, b.Node)
	if _, err := client.ReadRoute(ctx,
		&ledgerv1.ReadRouteRequest{}); connect.CodeOf(err) != connect.CodePermissionDenied || !ledger.Refusal(err) {
		t.Errorf("got %v, want a refusal", err)
	}
	a.Stop()
	b.Stop()
	if _, err := client.Info(ctx, &ledgerv1.InfoRequest{}); err == nil || ledger.Refusal(err) {
		t.Errorf("with no node left, got %v, want an error to retry", err)
	}
}

func TestAdminOutlastsALostTransaction(t *testing.T) {
	world := ledgertest.NewWorld()
	node := ledgertest.NewMemory(t, world.Spec)
	ctx, client := dial(t, world, node.Node)
	var blocks sync.WaitGroup
	t.Cleanup(blocks.Wait)
	blocks.Go(func() {
		for faults := (fault.Faults{DropShare: 1}); ; faults = (fault.Faults{}) {
			select {
			case <-ctx.Done():
				return
			case <-node.Host.Arrived():
				node.Faults.Set(faults)
				node.Step()
			}
		}
	})
	if _, err := client.Admin(ctx, registry.Change{RemoveRelay: "nobody"}); !errors.As(err, new(*ledger.RefusedError)) {
		t.Errorf("got %v, want the ledger's refusal", err)
	}
	// The block that replaces the admin also ends its stream, and must still reach it.
	successor := registry.Key(identity.Public(identity.NewKey()))
	if height, err := client.Admin(ctx, registry.Change{SetAdmin: &successor}); err != nil || height != 3 {
		t.Errorf("handing over gave height %d and error %v, want height 3", height, err)
	}
}
