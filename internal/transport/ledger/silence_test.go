package ledger_test

import (
	"context"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
)

// The client has no timeout, ping or comparison that would end its wait.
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
			world := ledgertest.NewWorld("port")
			var proxies [2]*proxy
			for i := range proxies {
				node := ledgertest.NewMemory(t, world.Spec)
				node.Step()
				proxies[i] = newProxy(t, node.Node, 1<<40)
			}
			client, err := ledger.Dial(ledger.Config{
				Name: world.Ledger, Nodes: []ledger.Node{proxies[0].Node, proxies[1].Node},
				Key: world.Relays["port"], OnDemand: true, Ping: time.Hour, Patience: time.Hour,
			})
			must(t, err)
			defer client.Close()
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
