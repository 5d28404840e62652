package mesh_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/live"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// node has one peer, whose key is lower, so that the node only listens. The test plays the peer.
type node struct {
	address  string
	key      identity.PublicKey
	peer     ed25519.PrivateKey
	links    chan *mesh.Link
	received chan []byte
	ended    chan error
}

func start(t *testing.T) *node {
	t.Parallel()
	own, peer := identity.NewKey(), identity.NewKey()
	if bytes.Compare(own[ed25519.SeedSize:], peer[ed25519.SeedSize:]) < 0 {
		own, peer = peer, own
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	n := &node{
		listener.Addr().String(), identity.Public(own), peer, make(chan *mesh.Link, 8), make(chan []byte, 8),
		make(chan error, 8),
	}
	serve := func(_ context.Context, link *mesh.Link) error {
		for n.links <- link; ; {
			message, err := link.Receive()
			if err != nil {
				n.ended <- err
				return err
			}
			n.received <- message
		}
	}
	var running sync.WaitGroup
	running.Go(func() {
		if err := mesh.Run(t.Context(), mesh.Config{
			Key: own, Peers: live.Of(map[int]mesh.Peer{0: {Key: identity.Public(peer)}}), Listener: listener,
			Logger: slog.New(slog.DiscardHandler),
			Lanes:  slices.Repeat([]mesh.Lane{{MaxMessageBytes: 100, MaxQueuedBytes: 64 << 20, Serve: serve}}, 2),
		}); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return n
}

// dial connects with a key, and greets with a lane and the first byte of the settings.
func (n *node) dial(t *testing.T, key ed25519.PrivateKey, lane, settings byte) *tls.Conn {
	conn := must(tls.Dial("tcp", n.address, must(identity.ClientTLS(key, n.key))))
	t.Cleanup(func() { _ = conn.Close() })
	_, _ = conn.Write(append([]byte{lane, settings}, make([]byte, 31)...)) // a stranger may be hung up on already
	return conn
}

func TestOnlyTheLedgersNodesConnect(t *testing.T) {
	n := start(t)
	for name, conn := range map[string]*tls.Conn{
		"a stranger": n.dial(t, identity.NewKey(), 0, 0), "no key": n.dial(t, nil, 0, 0),
		"other settings": n.dial(t, n.peer, 0, 1), "no such lane": n.dial(t, n.peer, 2, 0),
	} {
		if _, _ = io.Copy(io.Discard, conn); len(n.links) > 0 {
			t.Fatalf("%s got a link", name)
		}
	}
	must(n.dial(t, n.peer, 0, 0).Write([]byte{0, 2, 'h', 'i', 101}))
	if got := <-n.received; string(got) != "hi" {
		t.Errorf("the peer's message is %q", got)
	}
	if err := <-n.ended; errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the link waited for a message that is over the limit")
	}
}

// The peer neither reads nor writes, as when it is cut off, and the node has more to send than the sockets hold.
func TestASilentPeerIsDroppedWhileThereIsDataForIt(t *testing.T) {
	n := start(t)
	n.dial(t, n.peer, 0, 0)
	(<-n.links).Send(nil, make([]byte, 32<<20))
	if err := <-n.ended; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the link ended with %v", err)
	}
}

func TestALaterLaneNeedsNoPingsAndEndsWithTheFirst(t *testing.T) {
	n := start(t)
	conn := n.dial(t, n.peer, 1, 0)
	link := <-n.links
	link.StopPinging()
	link.Send(nil, []byte("hi"))
	n.dial(t, n.peer, 0, 0)
	first, later := <-n.ended, <-n.ended
	if !errors.Is(first, os.ErrDeadlineExceeded) || !errors.Is(later, net.ErrClosed) {
		t.Errorf("the links ended with %v, and then %v", first, later)
	}
	const greetingBytes = 33
	if got, _ := io.ReadAll(conn); string(got[greetingBytes:]) != "\x02hi" {
		t.Errorf("the later lane carried %q", got[greetingBytes:])
	}
}

func TestAPeerThatComesBackReplacesItsOldLink(t *testing.T) {
	n := start(t)
	n.dial(t, n.peer, 0, 0)
	<-n.links
	n.dial(t, n.peer, 0, 0)
	link := <-n.links
	if err := <-n.ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("the old link ended with %v", err)
	}
	link.Send(nil, make([]byte, 65<<20))
	if err := <-n.ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("a link with too much to send ended with %v", err)
	}
}

func TestIdleConnectionsKeepNoPeerOut(t *testing.T) {
	n := start(t)
	first := must(net.Dial("tcp", n.address))
	defer first.Close()
	for range 100 {
		idle := must(net.Dial("tcp", n.address))
		t.Cleanup(func() { _ = idle.Close() })
	}
	n.dial(t, n.peer, 0, 0)
	<-n.links
	// The peer is in before the strangers' time to greet is up.
	if err := tls.Client(first, must(identity.ClientTLS(nil, n.key))).Handshake(); err != nil {
		t.Errorf("the peer had to wait for a stranger to be dropped: %v", err)
	}
}
