package relay

import (
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/transport/ledger"
)

// Topology is the part of a network that may change while a relay runs.
type Topology struct {
	// Roster names every relay. One that is taken off it hands over its routes.
	Roster []string
	// Ledgers gives each ledger's nodes, by its name.
	Ledgers map[string][]ledger.Node
	Sites   rank.Sites
}

// TopologyOf leaves out the ledgers that have retired.
func TopologyOf(network *netfile.Network) Topology {
	topology := Topology{
		Ledgers: map[string][]ledger.Node{},
		Sites:   rank.Sites{Relays: map[string]string{}, Ledgers: map[string]string{}},
	}
	for _, r := range network.Relays {
		topology.Roster, topology.Sites.Relays[r.Name] = append(topology.Roster, r.Name), r.Site
	}
	for _, l := range network.Ledgers {
		if !l.Retired {
			topology.Ledgers[l.Name], topology.Sites.Ledgers[l.Name] = ledger.NodesOf(&l), l.Site
		}
	}
	return topology
}
