package bench

import (
	"net"
	"slices"
	"sync"
	"testing"
)

func TestEveryPartGetsAllThatWasPooled(t *testing.T) {
	leader := new(team)
	parts := map[*team][]string{leader: nil}
	for _, own := range [][]string{{"a", "b"}, nil, {"c"}} {
		near, far := net.Pipe()
		leader.followers = append(leader.followers, newPeer("follower", near))
		parts[&team{leader: newPeer("leader", far)}] = own
	}
	var pooling sync.WaitGroup
	defer pooling.Wait()
	for part, own := range parts {
		pooling.Go(func() {
			if all, err := part.pool(own); err != nil || !slices.Equal(all, []string{"a", "b", "c"}) {
				t.Errorf("the part that brought %v got %v: %v", own, all, err)
			}
		})
	}
}
