package testbed

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// ImitatedSites numbers each process's site among the scenario's. Ledgers' nodes and then relays are dealt
// in turn, and a gateway goes with a node of its ledger, as on hosts. Ledgers that are at one site take turns of their
// own. With no sites all are in the first.
func ImitatedSites(s *scenario.Scenario, network *netfile.Network) map[string]int {
	sites, dealt := map[string]int{}, 0
	deal := func(name string) {
		sites[name] = dealt % max(len(s.Sites), 1)
		dealt++
	}
	planned, whole := s.Ledgers(), 0
	for number, l := range network.Ledgers {
		for _, node := range l.Nodes {
			if planned[number].OneSite {
				sites[node.Name] = whole % max(len(s.Sites), 1)
			} else {
				deal(node.Name)
			}
		}
		if planned[number].OneSite {
			whole++
		}
		for i, gateway := range l.Gateways {
			sites[gateway.Name] = sites[l.Nodes[i%len(l.Nodes)].Name]
		}
	}
	for _, relay := range network.Relays {
		deal(relay.Name)
	}
	return sites
}

// deal lists the hosts in the order that the ledgers' nodes and then the relays take them.
func (h Hosts) deal(plan *scenario.Plan) (turns []string, err error) {
	if len(h.Names) == 0 || !slices.ContainsFunc(plan.Groups, func(g scenario.Group) bool { return g.OneSite }) {
		return h.Names, nil
	}
	type ring struct {
		hosts []string
		turn  int
	}
	take := func(r *ring, count int) {
		for range count {
			turns = append(turns, r.hosts[r.turn%len(r.hosts)])
			r.turn++
		}
	}
	all, sites, whole := &ring{hosts: h.Names}, []*ring{}, 0
	for _, host := range h.Names {
		i := slices.IndexFunc(sites, func(r *ring) bool { return h.Sites[r.hosts[0]] == h.Sites[host] })
		if i < 0 {
			i, sites = len(sites), append(sites, new(ring))
		}
		sites[i].hosts = append(sites[i].hosts, host)
	}
	for _, l := range plan.Ledgers {
		nodes, from := l.Validators, all
		if l.Engine == scenario.EngineSim {
			nodes = 1
		}
		if l.OneSite {
			from = sites[whole%len(sites)]
			if whole++; len(from.hosts) < nodes {
				return nil, fmt.Errorf("ledger %s needs %d hosts at one site, and the site of %s has %d", l.Label,
					nodes, from.hosts[0], len(from.hosts))
			}
		}
		take(from, nodes)
	}
	take(all, plan.MostRelays())
	return turns, nil
}

// nameSites tells the network where its relays and its ledgers' first nodes stand: in the scenario's
// sites if it has any, and otherwise in their hosts'.
func nameSites(s *scenario.Scenario, network *netfile.Network, hosts Hosts) {
	imitated := ImitatedSites(s, network)
	for _, p := range network.Processes() {
		site := hosts.Sites[p.Host]
		if len(s.Sites) > 0 {
			site = s.Sites[imitated[p.Name]].Name
		}
		if p.Role == netfile.RoleRelay {
			network.Relay(p.Name).Site = site
		} else if p.Role == netfile.RoleLedger && p.Index == 0 {
			network.Ledger(p.Ledger.Name).Site = site
		}
	}
}
