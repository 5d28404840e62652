package ledger_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/ports"
)

func TestAShunnedNodeIsTriedOnceNoOtherIsInReach(t *testing.T) {
	for _, othersAreUp := range []bool{true, false} {
		nodes := serve(t, 4, slices.Repeat([]*witness{says(7, "")}, 4)...)
		for i := 1; i < len(nodes) && !othersAreUp; i++ {
			nodes[i].Address = ports.Reserve(t)
		}
		client := clientOf(t, nodes)
		for client.Node().Name != nodes[0].Name {
			client.Move()
		}
		client.Shun()
		tried := false
		for range 2 * len(nodes) {
			if stream, err := client.Carry(t.Context()); err == nil {
				stream.Close()
			}
			if othersAreUp {
				client.Move()
			}
			tried = tried || client.Node().Name == nodes[0].Name
		}
		if tried == othersAreUp {
			t.Errorf("whether the others are up is %v, and so is whether it was tried", tried)
		}
	}
}
