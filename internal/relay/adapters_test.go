package relay_test

import (
	"context"
	"maps"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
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
	r := attach(t, n, int(time.Minute.Milliseconds()), func(b *mockLedger) { b.addServer(t, unblocked{b}) })
	var streams map[*mockStream]bool
	n.do(func() { streams = maps.Clone(n.ledgers["b"].streams) })
	// Each sweep of so small a fleet begins an audit.
	until := n.metric(r, "sweeps_total", "") + 4
	n.await("the relay has swept", func() bool { return n.metric(r, "sweeps_total", "") >= until })
	n.do(func() {
		if !maps.Equal(streams, n.ledgers["b"].streams) {
			t.Error("the relay has left a sound adapter")
		}
	})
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
