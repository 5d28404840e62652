package netfile

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Genesis is the registry with which a ledger starts: the network as it was when the ledger joined.
// The order of peers, relays and gateways in the file does not matter.
func (n *Network) Genesis(l *Ledger) registry.Genesis {
	n = n.Written()
	l = cmp.Or(n.Ledger(l.Name), l)
	genesis := registry.Genesis{
		Admin: registry.Key(l.Admin), Root: n.TrustRoot(l, l.Validators), KeyWindowS: l.KeyWindowS,
	}
	genesis.Versions = registry.Versions{Rules: l.Rules, Contracts: l.ContractVersions}
	for i := range n.Ledgers {
		if peer := &n.Ledgers[i]; peer.Name != l.Name && peer.Joined <= l.Joined {
			genesis.Peers = append(genesis.Peers, n.Peer(l, peer))
		}
	}
	slices.SortFunc(genesis.Peers, func(a, b registry.Peer) int { return cmp.Compare(a.Name, b.Name) })
	for i, record := range n.Records() {
		if n.Members[i].Joined <= l.Joined {
			genesis.Members = append(genesis.Members, record)
		}
	}
	slices.SortFunc(genesis.Members, func(a, b *member.Record) int { return cmp.Compare(a.Name, b.Name) })
	relays, gateways := slices.Clone(n.FormerRelays), slices.Clone(l.FormerGateways)
	for _, relay := range n.Relays {
		relays = append(relays, Former{relay.Name, relay.Key, relay.Joined, math.MaxInt})
	}
	for _, gateway := range l.Gateways {
		gateways = append(gateways, Former{gateway.Name, gateway.Key, gateway.Joined, math.MaxInt})
	}
	genesis.Relays, genesis.Gateways = present(relays, l.Joined), present(gateways, l.Joined)
	for _, s := range l.Services {
		genesis.Services = append(genesis.Services,
			registry.Service{Name: s.Name, Contract: s.Contract, Callers: s.Callers, StallLimitMs: s.StallLimitMS})
	}
	for _, token := range l.Tokens {
		genesis.Tokens = append(genesis.Tokens,
			registry.Token{Name: token.Name, Hash: registry.Key(token.Hash), Services: token.Services})
	}
	return genesis
}

func present(entries []Former, edition int) (nodes []registry.Node) {
	for _, entry := range entries {
		if entry.Joined <= edition && edition < entry.Left {
			nodes = append(nodes, registry.Node{Name: entry.Name, Key: registry.Key(entry.Key)})
		}
	}
	slices.SortFunc(nodes, func(a, b registry.Node) int { return cmp.Compare(a.Name, b.Name) })
	return nodes
}

// Peer is what ledger l registers about a peer. The trust root is the one that the peer had when l
// joined, since the peer's route to l starts then and carries every later rotation (R14).
func (n *Network) Peer(l, peer *Ledger) registry.Peer {
	validators := peer.Validators
	for _, rotation := range peer.Rotations {
		if rotation.Edition <= l.Joined {
			validators = rotation.Validators
		}
	}
	return registry.Peer{Name: peer.Name, Root: n.TrustRoot(peer, validators), Send: peer.Terms, Accept: l.Terms}
}

// TrustRoot is the trust root of a ledger when it has these validators. An attached ledger has the one in the file.
func (n *Network) TrustRoot(l *Ledger, validators []identity.PublicKey) route.TrustRoot {
	return l.rootOf(validators)
}

// GenesisRoot is the ledger's first trust root.
func (l *Ledger) GenesisRoot() route.TrustRoot { return l.rootOf(l.Validators) }

func (l *Ledger) rootOf(validators []identity.PublicKey) route.TrustRoot {
	if l.TrustRoot != nil {
		return route.TrustRoot{Kind: l.TrustRoot.Kind, Data: l.TrustRoot.Data}
	}
	keys := make([]ed25519.PublicKey, len(validators))
	for i := range validators {
		keys[i] = validators[i][:]
	}
	root := quorum.Root(keys)
	root.Kind = l.Traits().rootKind
	return root
}
