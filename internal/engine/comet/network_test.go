package comet

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"testing"

	"github.com/cometbft/cometbft/p2p"

	"tidewater.example/ferry/internal/identity"
)

func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// greeter reports the peers that get as far as a reactor.
type greeter struct {
	p2p.BaseReactor
	met chan p2p.ID
}

func (g *greeter) AddPeer(peer p2p.Peer) { g.met <- peer.ID() }

func TestOnlyTheLedgersNodesConnect(t *testing.T) {
	var keys [3]ed25519.PrivateKey
	var nodes [3]Node
	for i := range nodes {
		keys[i] = identity.NewKey()
		nodes[i] = Node{Name: "node", ConsensusAddress: freeAddress(t), Key: identity.Public(keys[i])}
	}
	start := func(self int, known []Node) (*network, *greeter) {
		g := &greeter{met: make(chan p2p.ID, len(nodes))}
		g.BaseReactor = *p2p.NewBaseReactor("greeter", g)
		quiet := slog.New(slog.DiscardHandler)
		n := newNetwork(&Config{Key: keys[self], Nodes: known, Logger: quiet}, newLogger(t.Context(), quiet), map[string]p2p.Reactor{"GREETER": g})
		if err := n.start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = n.stop() })
		return n, g
	}
	dial := func(from *network, to Node) error {
		address, err := to.resolve()
		if err != nil {
			t.Fatal(err)
		}
		return from.sw.DialPeerWithAddress(address)
	}
	_, greeted := start(0, nodes[:2])
	member, _ := start(1, nodes[:2])
	stranger, _ := start(2, nodes[:])

	// The stranger's handshake succeeds, and it is then hung up on.
	if err := dial(stranger, nodes[0]); err != nil {
		t.Fatal(err)
	}
	if peer := stranger.sw.Peers().Get(nodes[0].id()); peer != nil {
		<-peer.Quit()
	}
	impostor := nodes[0]
	impostor.ConsensusAddress = nodes[2].ConsensusAddress
	if dial(member, impostor) == nil {
		t.Error("a node took another key for the pinned one")
	}
	if err := dial(member, nodes[0]); err != nil {
		t.Fatal(err)
	}
	if first := <-greeted.met; first != nodes[1].id() {
		t.Errorf("the first peer was %s, not the member", first)
	}
}
