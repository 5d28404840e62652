package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// hungNode answers no look-up, as when its archive hangs, and only an empty read of pairs.
type hungNode struct {
	nodeAt
	waiting, most atomic.Int32
}

func (n *hungNode) hang(ctx context.Context) error {
	defer n.waiting.Add(-1)
	for now := n.waiting.Add(1); now > n.most.Load(); {
		n.most.Store(now)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (n *hungNode) Lookup(ctx context.Context, _ *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	return nil, n.hang(ctx)
}

func (n *hungNode) Pairs(ctx context.Context, req *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	if len(req.Pairs) == 0 {
		return n.nodeAt.Pairs(ctx, req)
	}
	return nil, n.hang(ctx)
}

func TestOneTokensReadsLeaveTheLinkToTheLedgerFreeForOthers(t *testing.T) {
	t.Parallel()
	const flood, linkCalls = 2000, 1024
	pair := &ferryv1.Pair{From: "echo", To: "bank/echo"}
	for name, ask := range map[string]func(context.Context, *gateway) error{
		"Lookup": func(ctx context.Context, g *gateway) error {
			_, err := g.Lookup(ctx, &ferryv1.LookupRequest{Pair: pair, Index: 1})
			return err
		},
		"Pairs": func(ctx context.Context, g *gateway) error {
			_, err := g.Pairs(ctx, &ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{pair}})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := &hungNode{}
			g := gatewayOf(t, node)
			flooder, other := asAnyService(t, g), asAnyService(t, g)
			var asking sync.WaitGroup
			var refused, ended atomic.Int32
			for range flood {
				asking.Go(func() {
					defer ended.Add(1)
					if connect.CodeOf(ask(flooder, g)) == connect.CodeResourceExhausted {
						refused.Add(1)
					}
				})
			}
			for node.waiting.Load() == 0 && ended.Load() == 0 {
				time.Sleep(time.Millisecond)
			}
			if _, err := g.Pairs(other, &ferryv1.PairsRequest{}); err != nil {
				t.Errorf("another token's read: %v", err)
			}
			asking.Wait()
			if node.most.Load() > linkCalls/2 || refused.Load() == 0 {
				t.Errorf("%d reads waited at the node at once, and %d were told that the gateway is full",
					node.most.Load(), refused.Load())
			}
		})
	}
}

func (n *hungNode) Follow(
	ctx context.Context, _ *ledgerv1.FollowRequest, _ ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	return n.hang(ctx)
}

func (n *hungNode) Inbox(ctx context.Context, _ *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	return nil, n.hang(ctx)
}

func TestAllTokensStreamsTogetherLeaveTheLinkToTheLedgerFree(t *testing.T) {
	t.Parallel()
	const tokens = 1100
	for name, ask := range map[string]func(context.Context, *gateway){
		"old blocks": func(ctx context.Context, g *gateway) {
			_ = g.history(ctx, g.fetchEach, &ledgerv1.FollowRequest{From: 1, To: 1}, nil)
		},
		"inboxes": func(ctx context.Context, g *gateway) { forWorkers{g}.Inbox(ctx, 0, new(ledgerv1.InboxRequest)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := &hungNode{}
			g := gatewayOf(t, node)
			var asking sync.WaitGroup
			for range tokens {
				ctx, cancel := context.WithTimeout(asAnyService(t, g), 2*time.Second)
				defer cancel()
				asking.Go(func() { ask(ctx, g) })
			}
			if asking.Wait(); node.most.Load() > 512 {
				t.Errorf("%d reads waited at the node at once", node.most.Load())
			}
		})
	}
}

func TestAReadThatWaitsToTryAgainHoldsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, ctx := withALine(t)
		var asking sync.WaitGroup
		defer asking.Wait()
		ask := func(err error) *ferryv1.Failure {
			_, failure := readInTurn(ctx, g, 0, func(context.Context, int) (*ledgerv1.LookupResponse, error) {
				return new(ledgerv1.LookupResponse), err
			}, 0)
			return failure
		}
		for range 4 * maxTokenReads {
			asking.Go(func() { ask(connect.NewError(connect.CodeUnavailable, "it cannot tell")) })
		}
		synctest.Wait()
		began := time.Now()
		if failure := ask(nil); failure != nil || time.Since(began) > 0 {
			t.Errorf("a read that the ledger can answer gets %v after %v", failure, time.Since(began))
		}
	})
}
