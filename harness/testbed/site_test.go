package testbed

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestTheNetworkFileNamesTheSites(t *testing.T) {
	hosts := Hosts{Names: []string{"a", "b", "c"}, Sites: map[string]string{"a": "west", "c": "east"}, BasePort: 7000}
	for sites, want := range map[string]string{
		"": "[west  east west ]",
		`sites = [ { name = "near" }, { name = "far", round_trip_ms = [80] } ]`: "[near far near far near]",
	} {
		s, err := scenario.Parse("test", []byte(`name = "test"
load_s = 1
drain_s = 0
ledgers = [ { group = "port", count = 2, block_ms = 100 } ]
relays = { count = 3 }
`+sites))
		if err != nil {
			t.Fatal(err)
		}
		layout := netfile.In(t.TempDir())
		if _, err := Generate(scenario.NewPlan(s), layout, hosts); err != nil {
			t.Fatal(err)
		}
		n, err := netfile.Load(layout.File)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint([]string{
			n.Ledgers[0].Site, n.Ledgers[1].Site, n.Relays[0].Site, n.Relays[1].Site, n.Relays[2].Site,
		}); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
