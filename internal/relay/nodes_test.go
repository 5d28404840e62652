package relay_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// A mockNode is one server of a mock ledger. The network's lock guards it.
type mockNode struct {
	// A silent node answers nothing. One that is stuck answers, but shows no new block.
	silent, stuck bool
}

type nodeKey struct{}

func nodeOf(ctx context.Context) *mockNode { return ctx.Value(nodeKey{}).(*mockNode) }

// height grows by ten blocks a second.
func (m *mockNode) height() uint64 {
	if m.stuck {
		return 1
	}
	return uint64(time.Now().UnixMilli() / 100)
}

func (l *mockLedger) addNode(t *testing.T) {
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, server := identity.NewKey(), connect.NewServer()
	l.nodes = append(l.nodes, ledger.Node{
		Name: fmt.Sprint(l.name, len(l.nodes)), Address: listener.Addr().String(), Key: identity.Public(key),
	})
	ledgerv1connect.RegisterLedgerServiceHandler(server, l)
	ctx := context.WithValue(t.Context(), nodeKey{}, &mockNode{})
	l.net.running.Go(func() {
		if err := rpcserver.Serve(ctx, listener, server,
			rpcserver.ServerConfig{Key: key, Host: "127.0.0.1", Logger: l.net.logger}); err != nil {
			t.Error(err)
		}
	})
}

// newReplicatedNetwork has the ledgers a and b, of four nodes each, and one relay that has carried a segment.
func newReplicatedNetwork(t *testing.T) (*network, *runningRelay) {
	n := newNetwork(t, 1)
	n.nodes = 4
	n.addLedger(t, "a")
	n.addLedger(t, "b")
	r := n.start("relay-0")
	n.send("a", "b")
	return n, r
}

// R16: one relay is enough, even if the node that it chose hangs or falls behind.
func TestARelayLeavesABadNode(t *testing.T) {
	for _, c := range []struct {
		name, ledger string
		fault        mockNode
	}{
		{"silent source", "a", mockNode{silent: true}},
		{"silent destination", "b", mockNode{silent: true}},
		{"stuck source", "a", mockNode{stuck: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			n, _ := newReplicatedNetwork(t)
			n.do(func() {
				for s := range n.ledgers[c.ledger].streams {
					*s.node = c.fault
				}
			})
			n.send("a", "b")
		})
	}
}

func TestARelayDoesNotPollHealthyNodes(t *testing.T) {
	n, r := newReplicatedNetwork(t)
	askedBySweep := func(sweep float64) (asked int) {
		n.await("the relay has swept", func() bool {
			asked = n.ledgers["a"].infos + n.ledgers["b"].infos
			return n.metric(r, "sweeps_total", "") >= sweep
		})
		return asked
	}
	// A new stream measures the distance to its node. Sweeps are a second apart.
	if settled, later := askedBySweep(4), askedBySweep(7); later != settled {
		t.Errorf("the nodes were asked for their heights %d more times", later-settled)
	}
}
