package netfile

import (
	"maps"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

// byMember gives each member a network of its own entries alone, in one pass. Part and Record say the same of a member
// there as they do in n, if n has no records laid over it.
func (n *Network) byMember() map[string]*Network {
	alone := make(map[string]*Network, len(n.Members))
	for i, m := range slices.Backward(n.Members) {
		alone[m.Name] = &Network{Name: n.Name, Members: n.Members[i : i+1]}
	}
	for i := range n.Ledgers {
		if own := alone[n.Ledgers[i].Name]; own != nil && own.Ledgers == nil {
			own.Ledgers = n.Ledgers[i : i+1]
		}
	}
	for _, relay := range n.Relays {
		for name := range member.Owners(relay.Name) {
			if own := alone[name]; own != nil {
				own.Relays = append(own.Relays, relay)
			}
		}
	}
	return alone
}

// Records returns the Record of each of Members.
func (n *Network) Records() []*member.Record {
	records, written := make([]*member.Record, len(n.Members)), n.Written().byMember()
	for i, m := range n.Members {
		if records[i] = n.records[m.Name]; records[i] == nil {
			records[i] = written[m.Name].Record(m.Name)
		}
	}
	return records
}

// overlay returns a copy over which records may be laid.
func (n *Network) overlay() *Network {
	next := &Network{
		Name: n.Name, Members: slices.Clone(n.Members), Relays: slices.Clone(n.Relays), FormerRelays: n.FormerRelays,
		Ledgers: slices.Clone(n.Ledgers), written: n.Written(), records: map[string]*member.Record{},
		inner: n.inner,
	}
	maps.Copy(next.records, n.records)
	return next
}

// Undo takes off the records of some members that were laid over base to make n, and leaves n as it is.
func (n *Network) Undo(base *Network, names ...string) *Network {
	next := n.overlay()
	undone := map[string]bool{}
	for _, name := range names {
		undone[name] = true
		if next.records[name] = base.records[name]; base.records[name] == nil {
			delete(next.records, name)
		}
	}
	next.Members = putBack(next.Members, base.Members, func(m *Member) bool { return undone[m.Name] })
	next.Ledgers = putBack(next.Ledgers, base.Ledgers, func(l *Ledger) bool { return undone[l.Name] })
	owned := func(relay Relay) bool {
		for name := range member.Owners(relay.Name) {
			if undone[name] {
				return true
			}
		}
		return false
	}
	next.Relays = slices.DeleteFunc(next.Relays, owned)
	for _, relay := range base.Relays {
		if owned(relay) {
			next.Relays = append(next.Relays, relay)
		}
	}
	return next
}

// putBack is for a list in which records change entries where they stand, and add others at the end.
func putBack[Entry any](list, base []Entry, undone func(*Entry) bool) []Entry {
	kept := list[:0]
	for i := range list {
		if !undone(&list[i]) {
			kept = append(kept, list[i])
		} else if i < len(base) {
			kept = append(kept, base[i])
		}
	}
	return kept
}
