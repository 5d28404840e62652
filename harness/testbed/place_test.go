package testbed

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestHubsAreSpreadOverTheHostsAndBucketsStandApart(t *testing.T) {
	s, err := scenario.Parse("test", []byte(`name = "test"
load_s = 1
drain_s = 0
ledgers = [
  { group = "hub",  count = 4,  engine = "comet", gateways = 2, one_site = true, archive_ms = [1, 2] },
  { group = "port", count = 20, engine = "comet", gateways = 2, one_site = true, archive_ms = [1, 2] },
]
relays = { count = 3 }
rate = [ [0, 1], [1, 1] ]
routes = [ { name = "in", from = "port", to = "hub", routes = 40, pairs = 40, share = 1.0 } ]`))
	if err != nil {
		t.Fatal(err)
	}
	hosts := Hosts{Sites: map[string]string{}, BasePort: 7000}
	for i := range 16 {
		hosts.Names = append(hosts.Names, fmt.Sprint("host", i))
		hosts.Sites[hosts.Names[i]] = fmt.Sprint("site", i/8)
	}
	network, err := Generate(scenario.NewPlan(s), netfile.In(t.TempDir()), hosts)
	if err != nil {
		t.Fatal(err)
	}
	ofHubs := map[string][]string{}
	for _, p := range network.Processes() {
		if p.Role == netfile.RoleRelay {
			continue
		}
		bucket, _ := p.Ledger.ArchiveURL()
		if host := bucket.Hostname(); host == p.Host || hosts.Sites[host] != hosts.Sites[p.Host] {
			t.Errorf("%s is on %s, and its bucket on %s", p.Name, p.Host, host)
		}
		if strings.HasPrefix(p.Name, "hub") {
			if ofHubs[p.Host] = append(ofHubs[p.Host], p.Name); p.Role == netfile.RoleLedger && p.Index == 0 {
				ofHubs[bucket.Hostname()] = append(ofHubs[bucket.Hostname()], p.Ledger.Name+"'s bucket")
			}
		}
	}
	for host, processes := range ofHubs {
		if len(processes) > 2 {
			t.Errorf("%s runs %v", host, processes)
		}
	}
}
