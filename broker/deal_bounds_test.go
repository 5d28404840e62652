package broker_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// One leg keeps asking about a deal that never reached the other, and hears none of the answers.
func TestD2WordsThatAreNotAckedAreBounded(t *testing.T) {
	terms := brokertest.Terms()
	terms.PayloadBytes, terms.PairBytes, terms.RouteBytes = 1024, 2048, 4096
	f := newDealing(t, terms, 2)
	deaf, leg := f.legs[0], f.legs[1]
	// With so large a window the asker's own bound is never reached.
	peers := deaf.View().Registry().Peers
	peer := peers[slices.IndexFunc(peers, func(p registry.Peer) bool { return p.Name == leg.Name })]
	peer.Accept.RouteBytes = 8 << 20
	f.admin(deaf, registry.Change{SetPeer: &peer})
	f.source.Do(f.deal("x", "x"))
	deaf.Receive(f.source)
	unackedAfter := func(questions int) uint64 {
		for range questions {
			f.wait(24 * time.Hour)
			deaf.Step()
			leg.Receive(deaf)
		}
		return leg.View().UnackedBytes(deaf.Name)
	}
	most := unackedAfter(200)
	f.equal(most > terms.RouteBytes, true)
	f.equal(unackedAfter(200), most)
}
