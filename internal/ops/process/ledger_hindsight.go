package process

import (
	"context"
	"crypto/ed25519"
	"path/filepath"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/ledger"
)

// sightingsOf says where a node keeps what it has seen of other ledgers, and how it knows their nodes.
func sightingsOf(p *process) sighting.Config {
	config := sighting.Config{
		File: filepath.Join(p.Layout.NodeData(p.Name), "sightings.json"), Key: p.PrivateKey,
		LedgerOf: func(key identity.PublicKey) string {
			network := p.Latest.after(context.Background(), nil)
			for i := range network.Ledgers {
				for _, node := range network.Ledgers[i].Nodes {
					if node.Key == key {
						return network.Ledgers[i].Name
					}
				}
			}
			return ""
		},
	}
	if ferryRunsIt := p.Ledger.TrustRoot == nil; ferryRunsIt {
		config.Keepers = func() []ledger.Node {
			return peerNodes(p.Latest.after(context.Background(), nil), p.Ledger, p.isInShare)
		}
	}
	return config
}

// isInShare reports whether a node of another ledger falls to this one. A ledger's nodes share out each peer's nodes,
// and tell each other what they find.
func (p *process) isInShare(node, of int) bool {
	return node%len(p.Ledger.Nodes) == p.Index || node == p.Index%of
}

// sourcesOf lists where a starting node looks for later blocks. Its own ledger's nodes are among them, since what
// they show each other in consensus may be by later validators.
func sourcesOf(p *process, past history.Config) []hindsight.Source {
	nodes := append(peerNodes(p.Network, p.Ledger, p.isInShare), keyringOf(p).Siblings...)
	return append(nodeSources(nodes, p.PrivateKey), archiveSource(past))
}

// peerNodes lists the chosen nodes of the other ledgers.
func peerNodes(network *netfile.Network, own *netfile.Ledger, chosen func(node, of int) bool) (nodes []ledger.Node) {
	for i := range network.Ledgers {
		peer := &network.Ledgers[i]
		for at, node := range ledger.NodesOf(peer) {
			if peer.Name != own.Name && !peer.Retired && chosen(at, len(peer.Nodes)) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func nodeSources(nodes []ledger.Node, key ed25519.PrivateKey) (sources []hindsight.Source) {
	for _, node := range nodes {
		ask := func(ctx context.Context, next uint64) ([][]byte, error) { return sighting.Ask(ctx, node, key, next) }
		sources = append(sources, hindsight.Source{Name: "node " + node.Name, Ask: ask})
	}
	return sources
}

func archiveSource(past history.Config) hindsight.Source {
	ask := func(ctx context.Context, next uint64) (untrusted [][]byte, _ error) {
		blocks, err := past.Archived(ctx, next)
		for _, block := range blocks {
			untrusted = append(untrusted, block.GetAttestation())
		}
		return untrusted, err
	}
	return hindsight.Source{Name: "the archive", Ask: ask}
}
