package relay_test

import (
	"slices"
	"testing"
)

func TestR16BacklogsShareTheRelaysMemoryAndThenGiveItBack(t *testing.T) {
	names := ledgerNames(9)
	n := newNetwork(t, 1, names...)
	n.memoryBytes = 10 << 20
	from, peers := names[0], names[1:]
	source, r := n.ledgers[from], n.start("relay-0")
	setFull := func(full bool, peers ...string) {
		for _, peer := range peers {
			n.do(func() {
				n.ledgers[peer].full = full
				n.ledgers[peer].notify(from, nil, 0, 0)
			})
		}
	}
	for _, peer := range peers {
		n.send(from, peer)
	}
	setFull(true, peers...)
	for sealed := 1; sealed <= 30; sealed++ {
		for _, peer := range peers {
			n.do(func() {
				source.seal(peer, make([]byte, 100<<10))
				source.push(peer)
			})
		}
		for _, peer := range peers {
			heard := func() bool { return int(n.metric(r, "backlog_segments", peer)) == sealed }
			n.await("the relay has heard", heard)
		}
	}
	// It has not kept all 3 MB, and reads the rest in an eighth of the room.
	n.do(func() { source.rooms = nil })
	setFull(false, peers[0])
	n.arrive(from, peers[0])
	n.do(func() {
		if !slices.Contains(source.rooms, 1<<20/8) {
			t.Errorf("its reads have room for %v", source.rooms)
		}
	})
	setFull(false, peers...)
	for _, peer := range peers {
		n.arrive(from, peer)
	}

	n.do(func() { source.rooms = nil })
	n.await("a route that is alone has all the room", func() bool {
		source.seal(peers[0], []byte("read"))
		source.tell(source.head(peers[0]), source.head(peers[0]))
		return slices.Contains(source.rooms, 1<<20)
	})
}
