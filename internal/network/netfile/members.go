package netfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
)

// Member is a party that publishes records of its machines (R20). It has the ledger of its name, if there is
// one, and the processes whose names start with that name and a dot.
type Member struct {
	Name string `toml:"name"`
	// Key signs its records.
	Key    identity.PublicKey `toml:"key"`
	Joined int                `toml:"joined,omitempty"`
	// FirstRecord is the description in its first record, if the file has later validators than that.
	FirstRecord string `toml:"first_record,omitempty"`
}

// Member returns the named member, or nil.
func (n *Network) Member(name string) *Member {
	return first(n.Members, func(m *Member) bool { return m.Name == name })
}

// Owner returns the member that may publish a process of this name, or "".
func (n *Network) Owner(process string) string {
	if i := slices.IndexFunc(n.Members, func(m Member) bool { return member.Owns(m.Name, process) }); i >= 0 {
		return n.Members[i].Name
	}
	return ""
}

// Written is the network as its file has it, without the records that were laid over it.
func (n *Network) Written() *Network { return cmp.Or(n.written, n) }

// Record returns a member's latest record, or nil if it is no member. Until it publishes one, that is the
// record which the file stands for.
func (n *Network) Record(name string) *member.Record {
	if record := n.records[name]; record != nil {
		return record
	}
	listed := n.Written().Member(name)
	if listed == nil {
		return nil
	}
	record := n.Written().Part(name).Describe(name)
	record.Key = listed.Key
	if listed.FirstRecord != "" {
		record.Description = []byte(listed.FirstRecord)
	}
	return record
}

// StandFor makes a new file stand for the record that other ledgers have of one of its members, unless that has
// published one since. Its ledgers' fingerprints would otherwise differ from theirs.
func (n *Network) StandFor(record *member.Record) {
	if record.Number == 0 && !bytes.Equal(n.Record(record.Name).Description, record.Description) {
		n.Member(record.Name).FirstRecord = string(record.Description)
	}
}

// Part is what a member publishes: its ledger and its relays, without what concerns no other member.
// The caller may change its lists.
func (n *Network) Part(name string) *Network {
	part := &Network{Name: n.Name}
	if found := n.Ledger(name); found != nil {
		l := *found
		l.Rotations, l.FormerGateways, l.Services, l.Tokens, l.ArchiveVersioned = nil, nil, nil, nil, false
		l.Nodes, l.Gateways = slices.Clone(l.Nodes), nil
		for i := range l.Nodes {
			l.Nodes[i].Chain, l.Nodes[i].Inner = nil, Inner{}
		}
		l.Archive, l.OffSite, l.Sites = "", false, nil
		for _, gateway := range found.Gateways {
			gateway.Joined = 0
			if member.Owns(name, gateway.Name) {
				l.Gateways = append(l.Gateways, gateway)
			}
		}
		part.Ledgers = []Ledger{l}
	}
	for _, relay := range n.Relays {
		relay.Joined = 0
		if member.Owns(name, relay.Name) {
			part.Relays = append(part.Relays, relay)
		}
	}
	slices.SortFunc(part.Relays, func(a, b Relay) int { return cmp.Compare(a.Name, b.Name) })
	return part
}

// Describe returns a record of a part, with no number, key or signature.
func (n *Network) Describe(name string) *member.Record {
	description, err := toml.Marshal(n)
	if err != nil {
		panic(err) // every field has a type that marshals
	}
	record := &member.Record{Network: n.Name, Name: name, Description: description}
	for _, relay := range n.Relays {
		record.Relays = append(record.Relays, member.Relay{Name: relay.Name, Key: relay.Key})
	}
	return record
}

// CheckPart returns an error unless a record can hold the member's part.
func (n *Network) CheckPart(name string) error {
	if len(n.Relays) > limit.MemberRelays {
		return fmt.Errorf("%s has %d relays, and a member may have %d", name, len(n.Relays), limit.MemberRelays)
	}
	var mistakes []error
	for _, p := range n.Processes() {
		if !member.Owns(name, p.Name) {
			mistakes = append(mistakes,
				fmt.Errorf("the name of %s's node %s must start with %q", name, p.Name, name+"."))
		}
	}
	return errors.Join(mistakes...)
}

// With returns the network with approved records laid over it, and leaves n as it is. A record under the
// member's present key must be later than the one that stands, and one under another key replaces that.
//
// A record changes a member's machines and nothing else: a ledger that the file lacks gets no trust root.
func (n *Network) With(records ...*member.Record) *Network {
	next := n
	for _, record := range records {
		if record.Network != n.Name || !next.supersededBy(record) {
			continue
		}
		if next == n {
			next = n.overlay()
		}
		next.lay(record)
	}
	return next
}

func (n *Network) supersededBy(record *member.Record) bool {
	listed, held := n.Member(record.Name), n.records[record.Name]
	return listed == nil || listed.Key != record.Key ||
		record.Number > 0 && (held == nil || record.Number > held.Number)
}

func (n *Network) lay(record *member.Record) {
	n.records[record.Name] = record
	if listed := n.Member(record.Name); listed != nil {
		listed.Key = record.Key
	} else {
		n.Members = append(n.Members, Member{Name: record.Name, Key: record.Key})
	}
	part, err := PartOf(record)
	if err != nil {
		return // A member that garbles its own record keeps the machines that it had.
	}
	n.Relays = append(slices.DeleteFunc(n.Relays, func(r Relay) bool { return member.Owns(record.Name, r.Name) }),
		part.Relays...)
	for _, published := range part.Ledgers {
		n.placeInside(published.Nodes)
		if n.Ledger(record.Name) == nil {
			published.Claimed, published.Validators, published.TrustRoot = published.Validators, nil, nil
			n.Ledgers = append(n.Ledgers, published)
		}
		l := n.Ledger(record.Name)
		// An earlier record may have hidden the file's entry for a new adapter.
		written := cmp.Or(n.Written().Ledger(record.Name), l)
		for i, node := range published.Nodes {
			if old := written.Node(node.Name); old != nil {
				published.Nodes[i].Chain = old.Chain
			}
		}
		byHand := slices.DeleteFunc(slices.Clone(l.Gateways), func(g Gateway) bool {
			return member.Owns(record.Name, g.Name)
		})
		l.Nodes, l.Gateways, l.Site = published.Nodes, append(published.Gateways, byHand...), published.Site
		l.Retired = record.Standing == member.Retired
	}
}

// Same reports whether two entries give a node the same name, addresses and key.
func (n Node) Same(other Node) bool {
	return n.Name == other.Name && n.Address == other.Address && n.ConsensusAddress == other.ConsensusAddress &&
		n.Key == other.Key && n.Inner == other.Inner
}

func (c *checker) members(n *Network) {
	alone, nested := n.byMember(), nestedIn(n.parties())
	for i, m := range n.Members {
		at := fmt.Sprintf("members[%d].", i)
		c.name(at+"name", "member", m.Name)
		c.key(at+"key", m.Key)
		c.within(at+"joined", int64(m.Joined), 0, maxEdition)
		c.add(at+"name", alone[m.Name].Part(m.Name).CheckPart(m.Name))
		if nested[m.Name] {
			c.add(at+"name", n.CheckMemberName(m.Name))
		}
		if m.FirstRecord != "" {
			_, err := PartOf(alone[m.Name].Record(m.Name))
			c.add(at+"first_record", err)
		}
	}
}

func (n *Network) parties() (names []string) {
	for _, m := range n.Members {
		names = append(names, m.Name)
	}
	for i := range n.Ledgers {
		names = append(names, n.Ledgers[i].Name)
	}
	return names
}

// nestedIn is true of each of the names that owns another, or that another owns.
func nestedIn(names []string) map[string]bool {
	nested := make(map[string]bool, len(names))
	for _, name := range names {
		nested[name] = false
	}
	for _, name := range names {
		for owner := range member.Owners(name) {
			if _, listed := nested[owner]; listed {
				nested[owner], nested[name] = true, true
			}
		}
	}
	return nested
}

// CheckMemberName refuses a name that would let two parties give their processes the same names.
func (n *Network) CheckMemberName(name string) error {
	for _, other := range n.parties() {
		if member.Owns(name, other) || member.Owns(other, name) {
			return fmt.Errorf("%s and %s could give their processes the same names", name, other)
		}
	}
	return nil
}
