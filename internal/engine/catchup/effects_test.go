package catchup

import (
	"slices"
	"testing"
	"time"
)

func TestANodeThatIsSlowOrDownClearsNoServiceOfBlame(t *testing.T) {
	for name, c := range map[string]struct {
		sums       [4]uint32
		down, fail bool
		want       []string
	}{
		"the second that differs is slow": {sums: [4]uint32{1, 1, 2, 2}, want: []string{"pay"}},
		"the second that differs is down": {sums: [4]uint32{1, 1, 2, 2}, down: true, fail: true},
		"only one differs":                {sums: [4]uint32{1, 1, 2, 1}},
		"only one may differ":             {sums: [4]uint32{1, 1, 1, 2}, down: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newLedger(t, newChain(), 4)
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
			if got, err := nodes[0].Differing(t.Context(), 1); !slices.Equal(got, c.want) || (err != nil) != c.fail {
				t.Errorf("it blames %q: %v", got, err)
			}
		})
	}
}
