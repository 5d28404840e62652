package process

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// sightingsOf says where a node keeps what it has seen of other ledgers, and how it knows their nodes.
func sightingsOf(p *process) sighting.Config {
	config := sighting.Config{
		File: filepath.Join(p.Layout.NodeData(p.Name), "sightings.json"), Key: p.PrivateKey,
		Ledger: p.Ledger.Name, Siblings: keyringOf(p).Siblings,
		Hear: func(untrusted [][]byte) { p.Latest.heard.Take(p.Latest.after(context.Background(), nil), untrusted) },
		LedgersOf: func(key identity.PublicKey) (names []string) {
			for _, l := range p.Latest.after(context.Background(), nil).Ledgers {
				if slices.ContainsFunc(l.Nodes, func(node netfile.Node) bool { return node.Key == key }) {
					names = append(names, l.Name)
				}
			}
			return names
		},
	}
	if ferryRunsIt := p.Ledger.TrustRoot == nil; ferryRunsIt {
		config.Keepers = func() (keepers []ledger.Node) {
			for _, peer := range peersOf(p.Latest.after(context.Background(), nil), p.Ledger) {
				for at, node := range ledger.NodesOf(peer) {
					if p.isInShare(at, len(peer.Nodes)) {
						keepers = append(keepers, node)
					}
				}
			}
			return keepers
		}
	}
	return config
}

// isInShare reports whether a node of another ledger falls to this one. A ledger's nodes share out each peer's nodes.
func (p *process) isInShare(node, of int) bool {
	return node%len(p.Ledger.Nodes) == p.Index || node == p.Index%of
}

// peersOf lists the other ledgers that are still members.
func peersOf(network *netfile.Network, own *netfile.Ledger) (peers []*netfile.Ledger) {
	for i := range network.Ledgers {
		if peer := &network.Ledgers[i]; peer.Name != own.Name && !peer.Retired {
			peers = append(peers, peer)
		}
	}
	return peers
}

// sourcesOf lists where a node looks for later blocks: in the archive, on other ledgers, and on these nodes of its own.
func sourcesOf(p *process, past history.Config, siblings []ledger.Node) hindsight.Sources {
	own := []hindsight.Source{archiveSource(p, past)}
	for _, node := range siblings {
		own = append(own, siblingSource(p.Ledger.Name, node, p.PrivateKey))
	}
	return func() []hindsight.Source {
		sources := slices.Clone(own)
		for _, other := range p.Latest.withHeard().Ledgers {
			if other.Name != p.Ledger.Name {
				sources = append(sources, p.sourcesOn(&other)...)
			}
		}
		return sources
	}
}

// sourcesOn lists another ledger's nodes. One that has retired is still a witness, but is no peer to wait for.
func (p *process) sourcesOn(other *netfile.Ledger) (sources []hindsight.Source) {
	for _, node := range ledger.NodesOf(other) {
		ask := func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
			return p.askNode(ctx, other.Name, node.Name, tip)
		}
		source := hindsight.Source{Name: "node " + node.Name, Ask: ask}
		if !other.Retired {
			source.Peer, source.Quorum = other.Name, quorumOf(other)
		}
		sources = append(sources, source)
	}
	return sources
}

// askNode follows a peer's node to its present address and key, since the wait for it may be long.
func (p *process) askNode(ctx context.Context, peer, name string, tip hindsight.Tip) ([][]byte, error) {
	if listed := p.Latest.withHeard().Ledger(peer); listed != nil {
		for _, node := range ledger.NodesOf(listed) {
			if node.Name == name {
				return sighting.Ask(ctx, node, p.PrivateKey,
					sighting.Question{Ledger: p.Ledger.Name, Height: tip.Height, Head: tip.Heads[peer]})
			}
		}
	}
	return nil, errors.New("it has left the network")
}

// quorumOf is how many of a ledger's nodes include a sound one that has any block which the ledger has shown. With
// fewer at work the ledger takes no calls either. Adapters all read one chain.
func quorumOf(l *netfile.Ledger) int {
	if attached := l.TrustRoot != nil; attached {
		return quorum.Believed(len(l.Nodes), attached)
	}
	return quorum.Threshold(min(len(l.Nodes), len(l.LatestValidators())))
}

// siblingSource asks for a node's own blocks, and for the handovers, since those blocks may be by later validators.
func siblingSource(own string, node ledger.Node, key ed25519.PrivateKey) hindsight.Source {
	ask := func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
		peer := catchup.Peer{Name: node.Name, Address: node.Address, Key: node.Key}
		blocks, errBlocks := catchup.Attestations(ctx, peer, key, tip.Height+1)
		handovers, errHandovers := sighting.Ask(ctx, node, key, sighting.Question{Ledger: own, Height: tip.Height})
		return append(blocks, handovers...), cmp.Or(errBlocks, errHandovers)
	}
	return hindsight.Source{Name: "node " + node.Name, Ask: ask}
}

// archiveSource reads on past what is lost or forged, up to the first later block that the tip's validators signed.
func archiveSource(p *process, past history.Config) hindsight.Source {
	ask := func(ctx context.Context, tip hindsight.Tip) (untrusted [][]byte, failure error) {
		for block, err := range past.Archived(ctx, tip.Height) {
			failure = cmp.Or(failure, err)
			untrusted = append(untrusted, block.GetAttestation())
			if tip.Check(p.Verifiers, "", block.GetAttestation()) != nil {
				return untrusted, nil
			}
		}
		return untrusted, failure
	}
	return hindsight.Source{Name: "the archive", Ask: ask}
}
