package registry

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

// Member returns the record of an approved member, or nil.
func (r *Registry) Member(name string) *member.Record {
	if at := slices.IndexFunc(r.Members, func(m *member.Record) bool { return m.Name == name }); at >= 0 {
		return r.Members[at]
	}
	return nil
}

// Suspended reports whether the admin has suspended a peer.
func (r *Registry) Suspended(peer string) bool {
	at := find(r.Peers, peer)
	return at >= 0 && r.Peers[at].Suspended
}

// Takes returns nil if the ledger of this name takes a record from anyone who brings it with a sound
// signature (R20). Its own record comes only from its admin, since the nodes in that may read its state.
func (r *Registry) Takes(ledger string, record *member.Record) error {
	held := r.Member(record.Name)
	if held == nil {
		return fmt.Errorf("%s has not approved a member named %s", ledger, record.Name)
	}
	switch err := record.Follows(held); {
	case err != nil:
		return err
	case record.Name == ledger:
		return errors.New("a ledger takes its own record only from its admin")
	case r.Suspended(record.Name) && !onlyLeaves(held, record):
		return fmt.Errorf("%s has suspended %s", ledger, record.Name)
	case r.Versions.Rules >= GuardedRules:
		return record.ApprovedAfter(held)
	}
	return nil
}

// CheckListed refuses a member's relay that is not in its record, where its key may have been replaced.
func (r *Registry) CheckListed(relay Node) error {
	for _, record := range r.Members {
		if member.Owns(record.Name, relay.Name) &&
			!slices.Contains(record.Relays, member.Relay{Name: relay.Name, Key: relay.Key}) {
			return fmt.Errorf("the record of %s has no relay %.80s with that key", record.Name, relay.Name)
		}
	}
	return nil
}

// onlyLeaves reports whether a record takes its member further on its way out, and brings no relay.
func onlyLeaves(held, record *member.Record) bool {
	isNew := func(relay member.Relay) bool { return !slices.Contains(held.Relays, relay) }
	return record.Standing > held.Standing && !slices.ContainsFunc(record.Relays, isNew)
}

// setMember also registers the relays that the record brings, and removes those that it drops. One that the
// admin has removed by hand stays out for as long as the member's records list it.
func (r *Registry) setMember(record *member.Record) error {
	var before []member.Relay
	held := r.Member(record.Name)
	if held != nil {
		before = held.Relays
		if errors.Is(record.Follows(held), member.ErrOld) && record.ID() != held.ID() {
			return fmt.Errorf("record %d of %s is no later than its record %d", record.Number, record.Name, held.Number)
		}
	}
	r.Members = slices.Clone(r.Members)
	if held == nil {
		dropped := r.Dropped
		r.Dropped = nil
		for _, relay := range dropped {
			if member.Owns(record.Name, relay.Name) {
				before = append(before, member.Relay{Name: relay.Name, Key: relay.Key})
			} else {
				r.Dropped = append(r.Dropped, relay)
			}
		}
		r.Members = append(r.Members, record)
	} else {
		r.Members[slices.Index(r.Members, held)] = record
	}
	unlisted := func(relay Node) bool {
		return member.Owns(record.Name, relay.Name) &&
			!slices.Contains(record.Relays, member.Relay{Name: relay.Name, Key: relay.Key})
	}
	if r.Relays = slices.Clip(r.Relays); slices.ContainsFunc(r.Relays, unlisted) {
		r.Relays = slices.DeleteFunc(slices.Clone(r.Relays), unlisted)
	}
	for _, relay := range record.Relays {
		if !slices.Contains(before, relay) && find(r.Relays, relay.Name) < 0 {
			r.Relays = append(r.Relays, Node{relay.Name, relay.Key})
		}
	}
	return nil
}

// dropRecord leaves the member's relays and routes as they are.
func (r *Registry) dropRecord(name string) error {
	held := r.Member(name)
	if held == nil {
		return fmt.Errorf("a record of %.80q %w", name, ErrNotRegistered)
	}
	takesCalls := find(r.Peers, name) >= 0 && !r.Suspended(name)
	if held.Standing != member.Active && takesCalls {
		return fmt.Errorf("%s is %v, and only its record stops new calls to it: suspend it first", name, held.Standing)
	}
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(m *member.Record) bool { return m == held })
	for _, relay := range held.Relays {
		r.Dropped = append(slices.Clip(r.Dropped), Node{relay.Name, relay.Key})
	}
	return nil
}

func validateMembers(old, members []*member.Record) error {
	if slices.Contains(members, nil) {
		return errors.New("a member has no record")
	}
	if slices.EqualFunc(old, members, func(a, b *member.Record) bool { return a == b || a.Name == b.Name }) {
		return nil
	}
	// claims counts, for each name, the members that have it or that it would own.
	claims := make(map[string]int, len(members))
	for _, m := range members {
		claims[m.Name]++
		for owner := range member.Owners(m.Name) {
			claims[owner]++
		}
	}
	for i, m := range members {
		if claims[m.Name] == 1 {
			continue
		}
		for j, other := range members {
			if i != j && (m.Name == other.Name || member.Owns(m.Name, other.Name)) {
				return fmt.Errorf("the members %s and %s could give their processes the same names", m.Name, other.Name)
			}
		}
	}
	return nil
}
