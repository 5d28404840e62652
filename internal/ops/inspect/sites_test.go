package inspect

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func TestASiteIsReportedIfItsLossWouldHaltTheLedger(t *testing.T) {
	for _, c := range []struct {
		hosts  string
		sites  map[string]string
		spares int
		want   []string
	}{
		{hosts: "a b c d"},
		{hosts: "127.0.0.1 127.0.0.1 localhost localhost"},
		{hosts: "a"},
		{hosts: "a b c a", want: []string{"a"}},
		{hosts: "a b c d a", spares: 1},
		{hosts: "a a b b c c d"},
		{hosts: "a b c d", sites: map[string]string{"a": "east", "b": "west", "c": "east"}, want: []string{"east"}},
		{hosts: "a b", sites: map[string]string{"a": "east"}, want: []string{"b", "east"}},
	} {
		planned, seen := netfile.Ledger{Name: "port", Sites: c.sites}, new(Validators)
		for i, host := range strings.Fields(c.hosts) {
			planned.Nodes = append(planned.Nodes, netfile.Node{Name: fmt.Sprint(i), Address: host + ":7000"})
		}
		for _, spare := range planned.Nodes[len(planned.Nodes)-c.spares:] {
			seen.Idle = append(seen.Idle, spare.Name)
		}
		seen.Total = uint64(len(planned.Nodes) - c.spares)
		seen.Signing = seen.Total
		var got []string
		for _, f := range crowdedSites(&Ledger{Name: "port", Own: true, Validators: seen}, &planned) {
			got = append(got, strings.TrimPrefix(f.Subject, "port at "))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("hosts %s with sites %v: reported %q, want %q", c.hosts, c.sites, got, c.want)
		}
	}
}
