package ledger

import "testing"

func TestChoose(t *testing.T) {
	for _, c := range []struct {
		name    string
		heights []int64
		want    int
	}{
		{"a little behind", []int64{8, 10, 10, 10}, 0},
		{"far behind", []int64{7, 7, 10, 10}, 2},
		{"one node claims to be far ahead", []int64{10, 1 << 40, 10, 10}, 0},
		{"silent", []int64{-1, -1, -1, 5}, 3},
		{"all silent", []int64{-1, -1}, 0},
	} {
		var client Client
		client.thresholds.Store(&thresholds{witnesses: (len(c.heights)-1)/3 + 1})
		if got := client.choose(0, c.heights); got != c.want {
			t.Errorf("%s: chose node %d, want %d", c.name, got, c.want)
		}
	}
}
