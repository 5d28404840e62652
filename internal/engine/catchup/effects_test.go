package catchup

import (
	"slices"
	"testing"
	"time"
)

func TestANodeThatIsSlowOrDownClearsNoServiceOfBlame(t *testing.T) {
	for name, c := range map[string]struct {
		sums       [6]uint32 // The last two are spares', which differ from every validator's.
		down, fail bool
		want       []string
	}{
		"the second that differs is slow": {sums: [6]uint32{1, 1, 2, 2}, want: []string{"pay"}},
		"the second that differs is down": {sums: [6]uint32{1, 1, 2, 2}, down: true, fail: true},
		"only one differs":                {sums: [6]uint32{1, 1, 2, 1}},
		"only one may differ":             {sums: [6]uint32{1, 1, 1, 2}, down: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newLedger(t, newChain(), len(c.sums))
			for i, node := range nodes {
				node.config.Effects = func(uint64) map[string]uint32 {
					if i == 3 {
						time.Sleep(3 * stragglerWait)
					}
					return map[string]uint32{"echo": 7, "pay": c.sums[i]}
				}
				node.restart()
			}
			if c.down {
				nodes[3].stop()
			}
			var seated []string
			for _, peer := range nodes[0].config.Peers.Get()[:3] {
				seated = append(seated, peer.Name)
			}
			got, err := nodes[0].Differing(t.Context(), 1, seated, 4)
			if !slices.Equal(got, c.want) || (err != nil) != c.fail {
				t.Errorf("it blames %q: %v", got, err)
			}
		})
	}
}
