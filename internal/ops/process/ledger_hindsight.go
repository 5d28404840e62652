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
	return sighting.Config{
		File: filepath.Join(p.Layout.NodeData(p.Name), "sightings.json"),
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
}

// sourcesOf lists where a starting node looks for later blocks. A ledger's nodes share out each peer's nodes, and
// tell each other what they find.
func sourcesOf(p *process, past history.Config) []hindsight.Source {
	own := len(p.Ledger.Nodes)
	return append(peerSources(p.Network, p.Ledger, p.PrivateKey, func(node, of int) bool {
		return node%own == p.Index || node == p.Index%of
	}), archiveSource(past))
}

// peerSources lists the chosen nodes of the other ledgers.
func peerSources(
	network *netfile.Network, own *netfile.Ledger, key ed25519.PrivateKey, chosen func(node, of int) bool,
) (sources []hindsight.Source) {
	for i := range network.Ledgers {
		peer := &network.Ledgers[i]
		for at, node := range ledger.NodesOf(peer) {
			if peer.Name != own.Name && !peer.Retired && chosen(at, len(peer.Nodes)) {
				sources = append(sources, hindsight.Source{
					Name: "node " + node.Name,
					Ask:  func(ctx context.Context, _ uint64) ([][]byte, error) { return sighting.Ask(ctx, node, key) },
				})
			}
		}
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
