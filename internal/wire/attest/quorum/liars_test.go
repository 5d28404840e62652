package quorum

import "testing"

func TestCountsOfLiars(t *testing.T) {
	for nodes, want := range map[int]struct{ believed, adapters, ifShrunk int }{
		1: {1, 1, 0}, 2: {1, 2, 0}, 3: {1, 2, 0}, 4: {2, 2, 1}, 5: {2, 2, 2}, 6: {2, 2, 2}, 7: {3, 3, 2}, 8: {3, 3, 3},
		10: {4, 4, 4},
	} {
		got := want
		got.believed, got.adapters = Believed(nodes, false), Believed(nodes, true)
		if got.ifShrunk = LiarsIfShrunk(nodes, nodes); got != want {
			t.Errorf("%d nodes give %+v, want %+v", nodes, got, want)
		}
	}
}
