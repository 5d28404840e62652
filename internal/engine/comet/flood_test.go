package comet

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestOnePeerCannotFillTheDriversQueue(t *testing.T) {
	t.Parallel()
	const places = 256
	n := &node{shared: shared{cfg: new(Config), events: make(chan func() error, places)}}
	n.places.Store(&[]*peer{{}})
	n.forwarder = new(forwarder)
	flood := func(ctx context.Context, link *mesh.Link) error {
		for range 4 * places {
			link.Send(AskFor(2), nil)
		}
		<-ctx.Done()
		return nil
	}
	keys := []ed25519.PrivateKey{identity.NewKey(), identity.NewKey()}
	listeners := []net.Listener{must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, serve := range []func(context.Context, *mesh.Link) error{n.servePeer, flood} {
		other := mesh.Peer{Key: identity.Public(keys[1-i]), Address: listeners[1-i].Addr().String()}
		running.Go(func() {
			if err := mesh.Run(t.Context(), mesh.Config{
				Key: keys[i], Peers: live.Of(map[int]mesh.Peer{0: other}), Listener: listeners[i],
				Logger: slog.New(slog.DiscardHandler),
				Lanes:  []mesh.Lane{{MaxMessageBytes: 100, MaxQueuedBytes: 1 << 20, Serve: serve}},
			}); err != nil {
				t.Error(err)
			}
		})
	}
	for deadline := time.Now().Add(time.Minute); len(n.events) <= maxQueued; wake.Sleep(t.Context(), time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the peer's messages do not arrive")
		}
	}
	// No driver runs, so the rest would follow at once. The link has a few events of its own.
	if wake.Sleep(t.Context(), 200*time.Millisecond); len(n.events) > places/4 {
		t.Errorf("the peer has %d places of %d", len(n.events), places)
	}
}
