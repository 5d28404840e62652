package netfile

import (
	"crypto/ed25519"

	"tidewater.example/ferry/internal/attest/comet"
	"tidewater.example/ferry/internal/attest/quorum"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/route"
)

// Genesis is the registry with which a ledger starts. Its peers and relays are all those that joined
// no later than it did.
func (n *Network) Genesis(l *Ledger) registry.Genesis {
	genesis := registry.Genesis{Admin: registry.Key(l.Admin), Root: n.TrustRoot(l, l.Validators)}
	for i := range n.Ledgers {
		if peer := &n.Ledgers[i]; peer.Name != l.Name && peer.Joined <= l.Joined {
			genesis.Peers = append(genesis.Peers, registry.Peer{
				Name: peer.Name, Root: n.TrustRoot(peer, peer.Validators), Send: peer.Terms, Accept: l.Terms,
			})
		}
	}
	for _, relay := range n.Relays {
		if relay.Joined <= l.Joined {
			genesis.Relays = append(genesis.Relays, registry.Node{Name: relay.Name, Key: registry.Key(relay.Key)})
		}
	}
	for _, gateway := range l.Gateways {
		genesis.Gateways = append(genesis.Gateways, registry.Node{Name: gateway.Name, Key: registry.Key(gateway.Key)})
	}
	for _, s := range l.Services {
		genesis.Services = append(genesis.Services, registry.Service{Name: s.Name, Contract: s.Contract, Callers: s.Callers, StallLimitMs: s.StallLimitMS})
	}
	for _, token := range l.Tokens {
		genesis.Tokens = append(genesis.Tokens, registry.Token{Name: token.Name, Hash: registry.Key(token.Hash), Services: token.Services})
	}
	return genesis
}

// TrustRoot is the trust root of a ledger when it has these validators.
func (n *Network) TrustRoot(l *Ledger, validators []identity.PublicKey) route.TrustRoot {
	keys := make([]ed25519.PublicKey, len(validators))
	for i := range validators {
		keys[i] = validators[i][:]
	}
	if l.Engine == Comet {
		return comet.Root(keys)
	}
	return quorum.Root(keys)
}
