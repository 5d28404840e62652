package relay

import (
	"context"
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/transport/rpc"
)

// A destination runs an old call only on fresh word that its source has not settled it. Its nodes ask for that
// themselves. Relays bring it too, so that a route needs no other path between its ledgers.

const (
	// assureRest spaces a route's errands, each of which costs a handshake with every node at both ends.
	assureRest = 2 * time.Second
	// assureWithin is as long as a word counts, which a thin link may need.
	assureWithin = 30 * time.Second
	// What has come is passed on after bringEvery, so that a node which hangs holds nothing up.
	bringEvery = time.Second
	// assuranceBytes holds the words of several hundred nodes.
	assuranceBytes = 64 << 10
)

type assurer = sightingv1connect.SightingServiceClient

// assure needs the lock, and does not block.
func (t *track) assure(now time.Duration) {
	if t.assuring || now < t.mayAssureAt {
		return
	}
	t.assuring = true
	t.relay.workers.Go(func() {
		convey(t.source, t.destination)
		// Slow errands of several relays thus fall out of step.
		t.step(func(end time.Duration) { t.assuring, t.mayAssureAt = false, now+assureRest+rand.N(2*(end-now)+1) })
	})
}

// convey takes the words of a source's nodes to each of the destination's, since any may propose.
func convey(from, to *link) {
	var mu sync.Mutex
	words, brought := map[string]*sightingv1.AssureResponse{}, 0
	var working sync.WaitGroup
	defer working.Wait()
	asked := make(chan struct{})
	working.Go(func() {
		defer close(asked)
		from.withEachNode(func(ctx context.Context, node assurer, name string) {
			word, _ := node.Assure(ctx, &sightingv1.AssureRequest{Peer: to.name}) // One that fails gives no word.
			if signature := word.GetSignature(); len(signature) == ed25519.SignatureSize {
				mu.Lock()
				defer mu.Unlock()
				words[name] = &sightingv1.AssureResponse{TimeUnixMs: word.GetTimeUnixMs(), Signature: signature}
			}
		})
	})
	for last := false; !last; {
		select {
		case <-asked:
			last = true
		case <-time.After(bringEvery):
		}
		mu.Lock()
		request := &sightingv1.BringRequest{Source: from.name, Assurances: maps.Clone(words)}
		mu.Unlock()
		if len(request.GetAssurances()) > brought {
			brought = len(request.GetAssurances())
			working.Go(func() {
				// A node that still lacks them says so at the next summons.
				to.withEachNode(func(ctx context.Context, node assurer, _ string) { _, _ = node.Bring(ctx, request) })
			})
		}
	}
}

func (l *link) withEachNode(ask func(_ context.Context, node assurer, name string)) {
	ctx, cancel := context.WithTimeout(l.relay.ctx, assureWithin)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range l.nodes {
		asking.Go(func() {
			client, err := rpc.NewMuxClient(rpc.ClientConfig{
				Address: node.Address, Server: node.Key, Key: l.relay.config.Key, MaxMessageBytes: assuranceBytes,
			})
			if err == nil {
				defer client.Close()
				ask(ctx, sightingv1connect.NewSightingServiceClient(client.Client), node.Name)
			}
		})
	}
	asking.Wait()
}
