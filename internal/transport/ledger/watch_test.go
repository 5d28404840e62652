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
		for _, name := range "abcd"[:len(c.heights)] {
			client.config.Nodes = append(client.config.Nodes, Node{Name: string(name)})
			client.nodes = append(client.nodes, node{Node: Node{Name: string(name)}})
		}
		client.trust = newTrust(client.config, nil)
		if got := client.choose(0, c.heights); got != c.want {
			t.Errorf("%s: chose node %d, want %d", c.name, got, c.want)
		}
	}
}
