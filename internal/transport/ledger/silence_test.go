package ledger_test

import (
	"context"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
)

// patientClient has two nodes, and no timeout, ping or comparison that would end a wait.
func patientClient(t *testing.T) (*ledger.Client, [2]*proxy) { return pingingClient(t, time.Hour) }

func pingingClient(t *testing.T, ping time.Duration) (_ *ledger.Client, proxies [2]*proxy) {
	world := ledgertest.NewWorld("port")
	for i := range proxies {
		node := ledgertest.NewMemory(t, world.Spec)
		node.Step()
		proxies[i] = newProxy(t, node.Node, 1<<40)
	}
	client, err := ledger.Dial(ledger.Config{
		Name: world.Ledger, Nodes: []ledger.Node{proxies[0].Node, proxies[1].Node},
		Key: world.Relays["port"], OnDemand: true, Ping: ping, Patience: time.Hour,
	})
	must(t, err)
	t.Cleanup(client.Close)
	return client, proxies
}

// A large request is given seconds to cross its link, so the node is late for long before it is left.
func TestAClientDialsTheNextNodeWhileItsOwnIsLate(t *testing.T) {
	client, proxies := patientClient(t)
	_, err := client.Survey(t.Context(), &ledgerv1.SurveyRequest{})
	must(t, err)
	own, next := proxies[0], proxies[1]
	if client.Node() != own.Node {
		own, next = next, own
	}
	own.silent.Store(true)
	go func() {
		_, _ = client.ReadRoute(t.Context(), &ledgerv1.ReadRouteRequest{Peer: strings.Repeat("x", 32<<10)})
	}()
	for !next.dialled.Load() && client.Node() == own.Node {
		time.Sleep(time.Millisecond)
	}
	if client.Node() != own.Node {
		t.Error("the client left its node before it dialled the next")
	}
}

func TestAClientLeavesANodeThatHangsWhileItOwesAnAnswer(t *testing.T) {
	for name, ask := range map[string]func(context.Context, *ledger.Client) error{
		"a request": func(ctx context.Context, client *ledger.Client) error {
			_, err := client.Survey(ctx, &ledgerv1.SurveyRequest{})
			return err
		},
		"an echo": func(ctx context.Context, client *ledger.Client) error {
			for ctx.Err() == nil && !echoes(ctx, client) {
				continue
			}
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, proxies := patientClient(t)
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			must(t, ask(ctx, client))
			for _, p := range proxies {
				p.silent.Store(p.Node == client.Node())
			}
			must(t, ask(ctx, client))
		})
	}
}

func echoes(ctx context.Context, client *ledger.Client) bool {
	stream, err := client.Carry(ctx)
	if err != nil {
		return false
	}
	defer stream.Close()
	var response *ledgerv1.CarryResponse
	for err = stream.Send(&ledgerv1.CarryRequest{Echo: 1}); err == nil && response.GetEcho() == 0; {
		response, err = stream.Receive()
	}
	return err == nil
}

func TestAFarLinkKeepsASecondConnectionOnlyWhileDeliveriesCome(t *testing.T) {
	t.Parallel()
	client, proxies := pingingClient(t, 2*time.Second)
	for _, p := range proxies {
		p.delay.Store(int64(20 * time.Millisecond))
	}
	stream, err := client.Carry(t.Context())
	must(t, err)
	defer stream.Close()
	go func() {
		for _, err := stream.Receive(); err == nil; _, err = stream.Receive() {
			continue
		}
	}()
	next := proxies[0]
	if client.Node() == next.Node {
		next = proxies[1]
	}
	for _, open := range []int64{1, 0} { // The client has measured its distance.
		for next.open.Load() != open {
			time.Sleep(time.Millisecond)
		}
	}
	for deadline := time.Now().Add(time.Minute); next.open.Load() == 0; time.Sleep(50 * time.Millisecond) {
		must(t, stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{{0}}}))
		if time.Now().After(deadline) {
			t.Fatal("it has no second connection")
		}
	}
	for next.open.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}
