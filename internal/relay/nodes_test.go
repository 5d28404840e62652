package relay_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/api/ferry/muster/v1/musterv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/envelope"
)

// A mockNode is one server of a mock ledger. The network's lock guards it.
type mockNode struct {
	// A silent node answers nothing. One that is stuck answers, but shows no new block.
	silent, stuck bool
	// lie changes what it says on a stream, and has it hide its heads from reads. One that drops deliveries claims
	// that it took them.
	lie   func(*ledgerv1.CarryResponse)
	drops bool
}

func claimed(delivery []byte) *ledgerv1.Cursor {
	sealed, err := envelope.Decode(delivery)
	if err != nil {
		panic(err)
	}
	return &ledgerv1.Cursor{
		Peer: sealed.Seal.Source, Pending: sealed.Seal.Head.Segment, Offered: sealed.Seal.Head.Segment,
		Admission: ledgerv1.Admission_ADMISSION_ACCEPTED,
	}
}

func ofCursors(change func(*ledgerv1.Cursor)) func(*ledgerv1.CarryResponse) {
	return func(response *ledgerv1.CarryResponse) {
		for _, cursor := range response.Cursors {
			change(cursor)
		}
	}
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

func (l *mockLedger) addNode(t *testing.T) { l.addServer(t, l) }

func (l *mockLedger) addServer(t *testing.T, handler ledgerv1connect.LedgerServiceHandler) {
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, server := identity.NewKey(), connect.NewServer()
	l.nodes = append(l.nodes, ledger.Node{
		Name: fmt.Sprint(l.name, len(l.nodes)), Address: listener.Addr().String(), Key: identity.Public(key),
	})
	ledgerv1connect.RegisterLedgerServiceHandler(server, handler)
	node := new(mockNode)
	musterv1connect.RegisterMusterServiceHandler(server, l.addMuster(t, node))
	ctx := context.WithValue(t.Context(), nodeKey{}, node)
	l.net.running.Go(func() {
		if err := rpcserver.Serve(ctx, listener, server,
			rpcserver.ServerConfig{Key: key, Host: "127.0.0.1", Logger: testLogger(t)}); err != nil {
			t.Error(err)
		}
	})
}

// newReplicatedNetwork has the ledgers a and b, of four nodes each, and one relay that has carried a segment.
func newReplicatedNetwork(t *testing.T) *network {
	n := newNetwork(t, 1)
	n.nodes = 4
	n.addLedger(t, "a")
	n.addLedger(t, "b")
	n.start("relay-0")
	n.send("a", "b")
	return n
}

// R16: one relay is enough, even if the node that it chose hangs, falls behind or lies.
func TestARelayLeavesABadNode(t *testing.T) {
	for _, c := range []struct {
		name, ledger string
		fault        mockNode
	}{
		{"silent source", "a", mockNode{silent: true}},
		{"silent destination", "b", mockNode{silent: true}},
		{"stuck source", "a", mockNode{stuck: true}},
		{"source keeps heads back", "a", mockNode{lie: func(r *ledgerv1.CarryResponse) { r.Heads = nil }}},
		{"source keeps deliveries back", "a", mockNode{lie: func(r *ledgerv1.CarryResponse) {
			for _, head := range r.Heads {
				head.Delivery = nil
			}
		}}},
		{"destination claims what it drops", "b", mockNode{drops: true}},
		{"destination ignores deliveries", "b", mockNode{
			drops: true, lie: func(r *ledgerv1.CarryResponse) { r.Cursors = nil },
		}},
		{"destination claims to be ahead", "b", mockNode{lie: ofCursors(func(c *ledgerv1.Cursor) { c.Pending += 99 })}},
		{"destination claims a freeze", "b", mockNode{lie: ofCursors(func(c *ledgerv1.Cursor) { c.Frozen = true })}},
		{"destination gives a false root", "b", mockNode{
			lie: ofCursors(func(c *ledgerv1.Cursor) { c.TrustRoot = []byte("false") }),
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newReplicatedNetwork(t)
			n.do(func() {
				for s := range n.ledgers[c.ledger].streams {
					*s.node = c.fault
				}
			})
			// The answer to the first may be what misleads the relay.
			n.send("a", "b")
			n.send("a", "b")
		})
	}
}

func TestARelayDoesNotPollHealthyNodes(t *testing.T) {
	n := newReplicatedNetwork(t)
	askedAfter := func(span time.Duration) (asked int) {
		time.Sleep(span)
		n.do(func() {
			for _, l := range n.ledgers {
				asked += l.infos + l.surveys
			}
		})
		const mostToMeasure = 2 * 4 * 11 // For each node of each ledger, ten round trips and its height.
		if asked > mostToMeasure {
			t.Fatalf("the nodes were asked %d times", asked)
		}
		return asked
	}
	// A new stream measures the distance to its node, which takes longer on a busy machine. After that comes a time,
	// longer than any of the relay's periods, with no question at all.
	for tries := 0; askedAfter(time.Second) != askedAfter(6*time.Second); tries++ {
		if tries == 4 {
			t.Fatal("the nodes keep being asked")
		}
	}
}

// After a failure the relay asks for the cursor before it delivers, so here it has no delivery to be ignored.
func TestARelayLeavesANodeThatIgnoresItsWatch(t *testing.T) {
	n := newReplicatedNetwork(t)
	n.do(func() {
		for s := range n.ledgers["b"].streams {
			s.node.lie = func(r *ledgerv1.CarryResponse) { r.Cursors = nil }
		}
		source := n.ledgers["a"]
		source.seal("b", []byte("call"))
		source.forge = true
		source.push("b")
		source.forge = false
	})
	n.arrive("a", "b")
}
