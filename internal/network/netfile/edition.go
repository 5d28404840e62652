package netfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/member"
)

// Each change to the file of a running network starts a new edition, and takes nothing out of the
// file. So a node that starts from an empty disk, however late, derives the genesis that its ledger had.
// See journal/operating.md.

// Former is a relay or gateway that was in the editions from Joined until just before Left.
type Former struct {
	Name   string             `toml:"name"`
	Key    identity.PublicKey `toml:"key"`
	Joined int                `toml:"joined,omitempty"`
	Left   int                `toml:"left"`
}

// Rotation is a ledger's validators from an edition on, for the ledgers that join later.
type Rotation struct {
	Edition    int                  `toml:"edition"`
	Validators []identity.PublicKey `toml:"validators"`
	// Reseated says that no attested rotation leads to them, so that this entry alone vouches for them.
	Reseated bool `toml:"reseated,omitempty"`
}

// NextEdition is the number for a change: one more than any in the file.
func (n *Network) NextEdition() int {
	last := 0
	formers := slices.Clone(n.FormerRelays)
	for _, m := range n.Members {
		last = max(last, m.Joined)
	}
	for _, relay := range n.Relays {
		last = max(last, relay.Joined)
	}
	for _, l := range n.Ledgers {
		last = max(last, l.Joined)
		formers = append(formers, l.FormerGateways...)
		for _, gateway := range l.Gateways {
			last = max(last, gateway.Joined)
		}
		for _, rotation := range l.Rotations {
			last = max(last, rotation.Edition)
		}
	}
	for _, former := range formers {
		last = max(last, former.Left)
	}
	return last + 1
}

// Add puts a member's ledgers and relays into the network as of an edition. Those that it has already
// are left alone if they are the same, and are an error if they differ.
func (n *Network) Add(part *Network, edition int) error {
	if part.Name != n.Name {
		return fmt.Errorf("it is for the network %q, not %q", part.Name, n.Name)
	}
	var conflicts []error
	for _, m := range part.Members {
		if known := n.Member(m.Name); known == nil {
			m.Joined = edition
			n.Members = append(n.Members, m)
		} else if known.Key != m.Key {
			conflicts = append(conflicts,
				fmt.Errorf("the network has a member named %s with another record key", m.Name))
		}
	}
	for _, l := range part.Ledgers {
		if known := n.Ledger(l.Name); known == nil {
			l.Joined = edition
			n.Ledgers = append(n.Ledgers, l)
		} else if !sameLedger(*known, l) {
			conflicts = append(conflicts, fmt.Errorf("the network has a different ledger named %s", l.Name))
		}
	}
	for _, relay := range part.Relays {
		if known := n.Relay(relay.Name); known == nil {
			relay.Joined = edition
			n.Relays = append(n.Relays, relay)
		} else if known.Key != relay.Key {
			conflicts = append(conflicts, fmt.Errorf("the network has a relay named %s with another key", relay.Name))
		}
	}
	return errors.Join(conflicts...)
}

// Share is the part of the network that belongs to whoever has the keys in layout, as it is now and with
// no history: a member's file for a newcomer. It leaves out services, tokens and the archive, which no peer needs.
//
// A relay's key may have moved to its machine, so the share has every relay that is not named after another party.
func (n *Network) Share(layout Layout) *Network {
	share, others := &Network{Name: n.Name}, []string{}
	for _, m := range n.Members {
		m.Joined = 0
		if Has(layout.RecordKey(m.Name)) || Has(layout.AdminKey(m.Name)) {
			share.Members = append(share.Members, m)
		} else {
			others = append(others, m.Name)
		}
	}
	for _, l := range n.Ledgers {
		if !Has(layout.AdminKey(l.Name)) {
			others = append(others, l.Name)
			continue
		}
		l.Validators = l.LatestValidators()
		l.Joined, l.Rotations, l.FormerGateways, l.Services, l.Tokens = 0, nil, nil, nil, nil
		l.Archive, l.ArchiveVersioned, l.OffSite, l.Sites = "", false, false, nil
		l.Gateways = slices.Clone(l.Gateways)
		for i := range l.Gateways {
			l.Gateways[i].Joined = 0
		}
		share.Ledgers = append(share.Ledgers, l)
	}
	administers := len(share.Members)+len(share.Ledgers) > 0
	for _, relay := range n.Relays {
		foreign := slices.ContainsFunc(others, func(other string) bool { return member.Owns(other, relay.Name) })
		relay.Joined = 0
		if administers && !foreign || Has(layout.ProcessKey(relay.Name)) {
			share.Relays = append(share.Relays, relay)
		}
	}
	for _, m := range share.Members {
		share.StandFor(n.Record(m.Name))
	}
	return share
}

func sameLedger(a, b Ledger) bool {
	a.Joined, a.Archive, a.ArchiveVersioned, a.OffSite = b.Joined, b.Archive, b.ArchiveVersioned, b.OffSite
	a.Sites = b.Sites
	first, firstErr := toml.Marshal(a)
	second, secondErr := toml.Marshal(b)
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}

// RemoveRelay takes a relay off the roster, and reports whether it was on it.
func (n *Network) RemoveRelay(name string) bool {
	at := slices.IndexFunc(n.Relays, func(r Relay) bool { return r.Name == name })
	if at >= 0 {
		n.FormerRelays = append(n.FormerRelays, Former{name, n.Relays[at].Key, n.Relays[at].Joined, n.NextEdition()})
		n.Relays = slices.Delete(n.Relays, at, at+1)
	}
	return at >= 0
}

// RemoveGateway is RemoveRelay for a gateway of l.
func (n *Network) RemoveGateway(l *Ledger, name string) bool {
	at := slices.IndexFunc(l.Gateways, func(g Gateway) bool { return g.Name == name })
	if at >= 0 {
		l.FormerGateways = append(l.FormerGateways,
			Former{name, l.Gateways[at].Key, l.Gateways[at].Joined, n.NextEdition()})
		l.Gateways = slices.Delete(l.Gateways, at, at+1)
	}
	return at >= 0
}
