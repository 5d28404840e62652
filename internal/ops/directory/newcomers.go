package directory

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

// mostNewNodes bounds the records that one node can introduce, and the nodes that one peer can have a ledger ask.
const mostNewNodes = 4096

// Newcomers finds the members that a node's peers have approved, and that its own files lack. Its ledger may have
// approved them too, in blocks that it has lost. The zero value is ready, and it is safe for concurrent use.
type Newcomers struct {
	mu sync.Mutex
	// named has the records that each node last showed, by its name.
	named map[string]map[digest]bool
	// introduced counts the nodes in the records that were believed of each peer.
	introduced map[string]int
	found      map[digest]*Newcomer
}

type digest = [sha256.Size]byte

// Newcomer is one record of such a member.
type Newcomer struct {
	Ledger *netfile.Ledger
	// ID tells it from others of that name. A lying peer may give one, and must not answer for the true member.
	ID     string
	record *member.Record
	// by are the peers that have it.
	by []string
}

// Take hears which records one node of a peer has. It believes one once a sound node must be among those that have it.
func (n *Newcomers) Take(network *netfile.Network, peer *netfile.Ledger, node string, untrusted [][]byte) error {
	records, named := map[digest]*member.Record{}, map[digest]bool{}
	for _, raw := range untrusted {
		if record, err := member.Decode(raw); err == nil && network.Ledger(record.Name) == nil {
			id := sha256.Sum256(raw)
			records[id], named[id] = record, true
		}
	}
	errTooMany := fmt.Errorf("it lists over %d nodes that this one does not know", mostNewNodes)
	if len(records) > mostNewNodes {
		return errTooMany
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.named == nil {
		n.named, n.introduced, n.found = map[string]map[digest]bool{}, map[string]int{}, map[digest]*Newcomer{}
	}
	n.named[node] = named
	enough := NodeSet(peer).Enough()
	for id, record := range records {
		lacks := func(other netfile.Node) bool { return !n.named[other.Name][id] }
		if holders := slices.DeleteFunc(slices.Clone(peer.Nodes), lacks); len(holders) < enough {
			continue
		}
		found := n.found[id]
		if found == nil {
			found = newcomerIn(record, id)
		}
		if found == nil || slices.Contains(found.by, peer.Name) {
			continue
		}
		if n.introduced[peer.Name] += len(found.Ledger.Nodes); n.introduced[peer.Name] > mostNewNodes {
			return errTooMany
		}
		n.found[id], found.by = found, append(found.by, peer.Name)
	}
	return nil
}

// Hear takes from anyone the later records of those that were found, since one may move or retire while it is awaited.
func (n *Newcomers) Hear(untrusted [][]byte) {
	for _, raw := range untrusted {
		record, err := member.Decode(raw)
		if err != nil {
			continue
		}
		n.mu.Lock()
		var by []string
		for _, found := range n.found {
			if record.Succeeds(found.record) == nil {
				by = append(by, found.by...)
			}
		}
		if id := sha256.Sum256(raw); len(by) > 0 && n.found[id] == nil && len(n.found) < mostNewNodes {
			if later := newcomerIn(record, id); later != nil {
				slices.Sort(by)
				n.found[id], later.by = later, slices.Compact(by)
			}
		}
		n.mu.Unlock()
	}
}

// NodeSet counts another member's nodes alike. It is for a reader whose data may be too old to tell which have seats.
func NodeSet(l *netfile.Ledger) light.Set {
	var names []string
	for _, node := range l.Nodes {
		names = append(names, node.Name)
	}
	return light.Named(names...)
}

// newcomerIn returns nil for a record that is forged or garbled, or has no ledger. A first record has no signature.
func newcomerIn(record *member.Record, id digest) *Newcomer {
	part, err := netfile.PartOf(record)
	if err != nil || len(part.Ledgers) == 0 || record.Number > 0 && record.Verify() != nil {
		return nil
	}
	part.Ledgers[0].Retired = record.Standing == member.Retired
	return &Newcomer{Ledger: &part.Ledgers[0], ID: fmt.Sprintf("%x", id[:12]), record: record}
}

// List leaves out the records that a later one follows, and those that only absent peers have.
func (n *Newcomers) List(isAbsent func(peer string) bool) []*Newcomer {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := slices.DeleteFunc(slices.Collect(maps.Values(n.found)), func(found *Newcomer) bool {
		return !slices.ContainsFunc(found.by, func(peer string) bool { return !isAbsent(peer) })
	})
	return slices.DeleteFunc(slices.Clone(all), func(found *Newcomer) bool {
		follows := func(other *Newcomer) bool { return other.record.Succeeds(found.record) == nil }
		return slices.ContainsFunc(all, follows)
	})
}
