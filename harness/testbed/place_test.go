package testbed

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// hubsAndPorts has four hubs and twenty ports, for eight hosts at each of two sites.
func hubsAndPorts(t *testing.T) (*scenario.Plan, Hosts) {
	t.Helper()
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
	return scenario.NewPlan(s), hosts
}

func TestHubsAreSpreadOverTheHostsAndBucketsStandApart(t *testing.T) {
	plan, hosts := hubsAndPorts(t)
	network, err := Generate(plan, netfile.In(t.TempDir()), hosts)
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

func TestAHostForABucketServesOneAtItsSiteAndRunsNothingElse(t *testing.T) {
	plan, hosts := hubsAndPorts(t)
	hosts.ForBuckets = []string{"a", "b", "c", "d"}
	for i, host := range hosts.ForBuckets {
		hosts.Sites[host] = fmt.Sprint("site", i/2)
	}
	network, err := Generate(plan, netfile.In(t.TempDir()), hosts)
	if err != nil {
		t.Fatal(err)
	}
	var served []string
	for _, l := range network.Ledgers {
		if bucket, _ := l.ArchiveURL(); slices.Contains(hosts.ForBuckets, bucket.Hostname()) {
			served = append(served, l.Name+" "+l.Site+" "+bucket.Hostname())
		}
	}
	want := []string{"hub-0 site0 a", "hub-1 site1 c", "hub-2 site0 b", "hub-3 site1 d"}
	if !slices.Equal(served, want) {
		t.Errorf("the hosts for buckets serve %q, want %q", served, want)
	}
	for _, p := range network.Processes() {
		if slices.Contains(hosts.ForBuckets, p.Host) {
			t.Errorf("%s runs on %s", p.Name, p.Host)
		}
	}

	hosts.Sites["d"] = "elsewhere"
	if _, err = Generate(plan, netfile.In(t.TempDir()), hosts); !strings.Contains(fmt.Sprint(err), "for host d") {
		t.Errorf("with a host for a bucket at a site without ledgers: %v", err)
	}
}
