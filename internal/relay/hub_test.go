package relay_test

import (
	"fmt"
	"testing"
)

func TestAHubsTailsAreNotReadOneByOne(t *testing.T) {
	for _, released := range []bool{false, true} {
		t.Run(fmt.Sprint("released ", released), func(t *testing.T) {
			n := newNetwork(t, 1)
			n.released = released
			names := []string{"a", "b", "c", "d", "e", "f", "g"}
			for _, name := range names {
				n.addLedger(t, name)
			}
			hub, peers := n.ledgers["a"], names[1:]
			n.do(func() {
				// A node of the last release can serve them in no other way.
				hub.onlyTails = !released
				for _, peer := range peers {
					hub.seal(peer, []byte("call"))
				}
			})
			n.start("relay-0")
			for _, peer := range peers {
				n.arrive("a", peer)
			}
		})
	}
}
