package relay_test

import "testing"

func TestAHubsTailsAreNotReadOneByOne(t *testing.T) {
	n := newNetwork(t, 1)
	names := []string{"a", "b", "c", "d", "e", "f", "g"}
	for _, name := range names {
		n.addLedger(t, name)
	}
	hub, peers := n.ledgers["a"], names[1:]
	n.do(func() {
		hub.onlyTails = true
		for _, peer := range peers {
			hub.seal(peer, []byte("call"))
		}
	})
	n.start("relay-0")
	for _, peer := range peers {
		n.arrive("a", peer)
	}
}
