package fault

import "tidewater.example/ferry/internal/netfile"

// dealSites numbers each process's site. Ledgers' nodes and then relays are dealt in turn, and a gateway
// goes with a node of its ledger, as they do on hosts. With no sites every process is in the first.
func dealSites(network *netfile.Network, count int) map[string]int {
	sites, dealt := map[string]int{}, 0
	deal := func(name string) {
		sites[name] = dealt % max(count, 1)
		dealt++
	}
	for _, l := range network.Ledgers {
		for _, node := range l.Nodes {
			deal(node.Name)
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
