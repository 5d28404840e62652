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
	"tidewater.example/ferry/internal/transport/ledger"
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
	challengeBytes = 32
)

type assurer = sightingv1connect.SightingServiceClient

// assure needs the lock, and does not block.
func (t *track) assure(now time.Duration) {
	if t.assuring || now < t.mayAssureAt {
		return
	}
	t.assuring = true
	t.relay.workers.Go(func() {
		convey(t.source, t.destination, t.destination.nodes, nil)
		// Slow errands of several relays thus fall out of step.
		t.step(func(end time.Duration) { t.assuring, t.mayAssureAt = false, now+assureRest+rand.N(2*(end-now)+1) })
	})
}

// convey takes the words of a source's nodes to each of the destination's, since any may propose. One that finds them
// too old by its clock gets others, which answer its challenge.
func convey(from, to *link, nodes []ledger.Node, challenge []byte) {
	var mu sync.Mutex
	var challengers sync.Map
	words, brought := map[string]*sightingv1.AssureResponse{}, 0
	var working sync.WaitGroup
	defer working.Wait()
	asked := make(chan struct{})
	working.Go(func() {
		defer close(asked)
		from.relay.withEach(from.nodes, func(ctx context.Context, client assurer, node ledger.Node) {
			// One that fails gives no word.
			word, _ := client.Assure(ctx, &sightingv1.AssureRequest{Peer: to.name, Challenge: challenge})
			if signature := word.GetSignature(); len(signature) == ed25519.SignatureSize {
				mu.Lock()
				defer mu.Unlock()
				words[node.Name] = &sightingv1.AssureResponse{TimeUnixMs: word.GetTimeUnixMs(), Signature: signature}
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
				to.relay.withEach(nodes, func(ctx context.Context, client assurer, node ledger.Node) {
					reply, _ := client.Bring(ctx, request) // A node that still lacks them says so at the next summons.
					asked := reply.GetChallenge()
					if challenge == nil && len(asked) > 0 && len(asked) <= challengeBytes {
						if _, again := challengers.LoadOrStore(node.Name, true); !again {
							convey(from, to, []ledger.Node{node}, asked)
						}
					}
				})
			})
		}
	}
}

func (r *relay) withEach(nodes []ledger.Node, ask func(context.Context, assurer, ledger.Node)) {
	ctx, cancel := context.WithTimeout(r.ctx, assureWithin)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			client, err := rpc.NewMuxClient(rpc.ClientConfig{
				Address: node.Address, Server: node.Key, Key: r.config.Key, MaxMessageBytes: assuranceBytes,
			})
			if err == nil {
				defer client.Close()
				ask(ctx, sightingv1connect.NewSightingServiceClient(client.Client), node)
			}
		})
	}
	asking.Wait()
}
