package process

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/ledger"
)

// sourcesOf lists where a node looks for later blocks: in the archive, on other ledgers, and on these nodes of its own.
func sourcesOf(p *process, past history.Config, siblings *ledger.List) hindsight.Sources {
	archive := archiveSource(p, past)
	return func() []hindsight.Source {
		sources, network := []hindsight.Source{archive}, p.Latest.withHeard()
		for _, node := range siblings.Get() {
			sources = append(sources, siblingSource(p.Ledger.Name, node, p.PrivateKey))
		}
		held := sync.OnceValue(func() []uint64 { return directory.Held(network) })
		// Each ledger begins with the next member, or all that start together would queue at the same one.
		own := slices.IndexFunc(network.Ledgers, func(l netfile.Ledger) bool { return l.Name == p.Ledger.Name })
		for i := range network.Ledgers {
			if other := &network.Ledgers[(own+1+i)%len(network.Ledgers)]; other.Name != p.Ledger.Name {
				sources = append(sources, p.sourcesOn(other, "", network, held)...)
			}
		}
		for _, newcomer := range p.Latest.heard.Newcomers.List(p.isAbsent) {
			if network.Ledger(newcomer.Ledger.Name) == nil {
				sources = append(sources, p.sourcesOn(newcomer.Ledger, newcomer.ID, network, held)...)
			}
		}
		return sources
	}
}

// sourcesOn lists another ledger's nodes. One that has retired or is absent is still a witness, but is not waited for.
// A ledger that the network lacks has a newcomer's ID, and is not believed about further members.
func (p *process) sourcesOn(
	other *netfile.Ledger, id string, network *netfile.Network, held func() []uint64,
) (sources []hindsight.Source) {
	var of hindsight.Member
	if !other.Retired && !p.isAbsent(other.Name) {
		of = hindsight.Member{Name: other.Name, ID: id, Quorum: quorumOf(other)}
	}
	for at, node := range ledger.NodesOf(other) {
		ask := func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
			q := sighting.Question{Ledger: p.Ledger.Name, Height: tip.Height, Head: tip.Heads[other.Name]}
			if tip.IsCold() && id == "" {
				q.Held, q.Members = held(), func(untrusted [][]byte) error {
					p.Latest.heard.Take(network, untrusted)
					return p.Latest.heard.Newcomers.Take(network, other, node.Name, untrusted)
				}
			}
			return sighting.Ask(ctx, node, p.PrivateKey, q)
		}
		source := hindsight.Source{Name: "node " + node.Name, Of: of, Ask: ask}
		// A command has no listener, and no siblings that search with it.
		source.Reserve = p.Listener != nil && !p.shares(p.place().Ledger, other, at)
		if id != "" {
			source.Name += " of record " + id
		}
		sources = append(sources, source)
	}
	return sources
}

// quorumOf is how many of a ledger's nodes answer for it. Adapters all read one chain.
func quorumOf(l *netfile.Ledger) int {
	if adapters := l.Nodes[0].ConsensusAddress == ""; adapters {
		return directory.NodeSet(l).Enough()
	}
	return directory.NodeSet(l).Quorum()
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
