package fault

import (
	"testing"
	"time"
)

func TestOnlyLinksBetweenSitesAreDelayed(t *testing.T) {
	in := newInjector(t, `]
sites = [ { name = "a" }, { name = "b", round_trip_ms = [80] }, { name = "c", round_trip_ms = [140, 200] }`)
	views, err := in.views()
	if err != nil {
		t.Fatal(err)
	}
	distances := map[string]time.Duration{}
	for _, link := range in.links {
		distances[link.Address()] = link.distance
	}
	port0, port1, bank := in.bed.Network.Ledgers[0].Nodes[0], in.bed.Network.Ledgers[1].Nodes[0],
		in.bed.Network.Ledgers[2].Nodes
	for _, test := range []struct {
		client, server string
		ms             time.Duration
	}{
		{"relay-0", port0.Address, 0},
		{"relay-0", port1.Address, 40},
		{"relay-1", port0.Address, 40},
		{"relay-2", port0.Address, 70},
		{"relay-2", port1.Address, 100},
		{"port-1.gateway0", port1.Address, 0},
		{"bank-0.node0", bank[1].ConsensusAddress, 70},
		{"bank-0.node0", bank[3].ConsensusAddress, 0},
	} {
		detour, proxied := views[test.client].detours[test.server]
		if distances[detour] != test.ms*time.Millisecond || proxied != (test.ms > 0) {
			t.Errorf("%s is %v from %s, want %d ms", test.client, distances[detour], test.server, test.ms)
		}
	}
}
