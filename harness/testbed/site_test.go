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

func TestALedgerAtOneSiteHasAllItsProcessesAndItsBucketThere(t *testing.T) {
	s, err := scenario.Parse("test", []byte(`name = "test"
load_s = 1
drain_s = 0
ledgers = [ { group = "port", count = 5, engine = "comet", gateways = 2, one_site = true, archive_ms = [1, 2] } ]
relays = { count = 3 }
sites = [ { name = "near" }, { name = "far", round_trip_ms = [80] } ]
hot = [ { name = "gate", from = "port/0", to = "port/1", rps_each = 1, app = { worker = true, copies = 6 } } ]`))
	if err != nil {
		t.Fatal(err)
	}
	hosts := Hosts{Sites: map[string]string{}, BasePort: 7000}
	for _, site := range []string{"a", "b"} {
		for i := range 5 {
			hosts.Names = append(hosts.Names, fmt.Sprint(site, i))
			hosts.Sites[fmt.Sprint(site, i)] = site
		}
	}
	plan, layout := scenario.NewPlan(s), netfile.In(t.TempDir())
	if _, err := Generate(plan, layout, hosts); err != nil {
		t.Fatal(err)
	}
	bed, err := Open(plan, layout, "")
	if err != nil {
		t.Fatal(err)
	}
	defer bed.Close()
	imitated, taken := ImitatedSites(s, bed.Network), map[string]bool{}
	for _, p := range bed.Processes() {
		if p.Role == netfile.RoleRelay {
			continue
		}
		site := int(p.Ledger.Name[len("port-")]-'0') % 2
		bucket, _ := p.Ledger.ArchiveURL()
		if want := "ab"[site]; p.Host[0] != want || bucket.Host[0] != want || bucket.Port() != "7000" {
			t.Errorf("%s is on %s, and its bucket at %s", p.Name, p.Host, bucket.Host)
		}
		if !p.Ledger.OffSite || p.Ledger.PhaseMS != nil || p.Ledger.BlockMS != netfile.NewBlockMS(netfile.Comet) {
			t.Errorf("%s does not run as a new member's does: %+v", p.Name, p.Ledger)
		}
		if place := fmt.Sprint(p.Ledger.Name, p.Role, p.Host); p.Role != RoleWorker {
			if taken[place] || imitated[p.Name] != site {
				t.Errorf("%s shares host %s with its like, or is at site %d", p.Name, p.Host, imitated[p.Name])
			}
			taken[place] = true
		}
	}
	hosts.Names = hosts.Names[:8]
	if _, err := Generate(plan, netfile.In(t.TempDir()), hosts); err == nil {
		t.Error("four validators were put on three hosts")
	}
}
