package relay_test

import (
	"context"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
)

// An unblocked ledger's adapters have yet to see a block with any delivery.
type unblocked struct{ *mockLedger }

func (l unblocked) Survey(ctx context.Context, request *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
	response, err := l.mockLedger.Survey(ctx, request)
	clear(response.Brief.Cursors)
	clear(response.Brief.CursorLinks)
	return response, err
}

// attach gives the ledger b three adapters, and starts a relay that then carries a segment to it.
func attach(t *testing.T, n *network, blockMS int, addAdapter func(*mockLedger)) *runningRelay {
	n.nodes = 0
	n.addLedger(t, "b")
	b := n.ledgers["b"]
	described := ledger.NodesOf(&netfile.Ledger{Engine: "attached", BlockMS: blockMS, Nodes: make([]netfile.Node, 3)})
	for i, node := range described {
		addAdapter(b)
		b.nodes[i].Apart = node.Apart
	}
	r := n.start("relay-0")
	n.send("a", "b")
	return r
}

func TestR16ARelayKeepsAnAdapterWhoseDeliveryAwaitsItsBlock(t *testing.T) {
	n := newNetwork(t, 1, "a")
	var log strings.Builder
	n.logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	r := attach(t, n, int(time.Minute.Milliseconds()), func(b *mockLedger) { b.addServer(t, unblocked{b}) })
	var streams map[*mockStream]bool
	n.do(func() { streams = maps.Clone(n.ledgers["b"].streams) })
	// A receipt that is overdue brings an audit, which surveys all three adapters.
	n.do(func() { n.ledgers["a"].awaits = "b" })
	n.send("a", "b")
	n.await("the adapters are audited", func() bool { return n.ledgers["b"].surveys >= 3 })
	until := n.metric(r, "checked_routes_total", "") + 3
	n.await("the relay is summoned again", func() bool { return n.metric(r, "checked_routes_total", "") >= until })
	var stayed bool
	n.do(func() { stayed = maps.Equal(streams, n.ledgers["b"].streams) })
	r.stop()
	// On a busy machine another adapter may seem nearer, or this one silent. Nothing else excuses any one move.
	excused := 0
	for line := range strings.Lines(log.String()) {
		switch {
		case !strings.Contains(line, `msg="moving to another node"`) || !strings.Contains(line, "level=DEBUG"):
		case strings.Contains(line, "round trips to the nodes"), strings.Contains(line, `reason="no answer"`):
			excused++
		default:
			t.Errorf("the relay has left a sound adapter: %s", line)
		}
	}
	if moves := strings.Count(log.String(), `level=INFO msg="moving to another node"`); moves > excused ||
		!stayed && excused == 0 {
		t.Errorf("the relay has left a sound adapter:\n%s", &log)
	}
}

func TestR16ARelayLeavesAnAdapterThatClaimsWhatItDrops(t *testing.T) {
	n := newNetwork(t, 1, "a")
	attach(t, n, 50, func(b *mockLedger) { b.addNode(t) })
	n.do(func() {
		for s := range n.ledgers["b"].streams {
			s.node.drops = true
		}
	})
	n.send("a", "b")
}

// A sole ledger takes relays' streams at one adapter alone, once that is named.
type sole struct {
	*mockLedger
	adapter *atomic.Pointer[mockNode]
}

func (l sole) Carry(ctx context.Context, stream ledgerv1connect.LedgerServiceCarryServerStream) error {
	if only := l.adapter.Load(); only != nil && only != nodeOf(ctx) {
		return connect.NewError(connect.CodeUnavailable, "its node is behind")
	}
	return l.mockLedger.Carry(ctx, stream)
}

// While a chain keeps a delivery out of its blocks, a sound adapter looks like one that has dropped it.
func TestR16ARelayComesBackToAnAdapterWhoseChainWasBusy(t *testing.T) {
	n := newNetwork(t, 1, "a")
	var only atomic.Pointer[mockNode]
	attach(t, n, 50, func(b *mockLedger) { b.addServer(t, sole{b, &only}) })
	a, b := n.ledgers["a"], n.ledgers["b"]
	var first *mockStream
	n.do(func() {
		for first = range b.streams {
			first.node.drops = true
			only.Store(first.node)
		}
		a.seal("b", []byte("call"))
		a.push("b")
	})
	n.await("the relay has tried another adapter", func() bool { return !b.streams[first] })
	n.do(func() { first.node.drops = false })
	n.arrive("a", "b")
}
