package registry

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

const (
	mostEndorsers = 32
)

// Endorsers are the members on whose word a ledger admits a newcomer (R20). That saves its admin a command for each.
// There are none until the admin names some, since whoever has enough of their record keys can then give the ledger a
// peer. Name them where a few members vet newcomers for all. See journal/endorsements.md.
type Endorsers struct {
	Members []string `json:"members,omitempty"`
	// Need is how many of them must agree.
	Need int `json:"need,omitempty"`
	// Accept is what the ledger accepts from such a newcomer.
	Accept Terms `json:"accept,omitzero"`
}

func (r *Registry) setEndorsers(e Endorsers) error {
	if len(e.Members) == 0 && e.Need == 0 {
		r.Endorsers = Endorsers{}
		return nil
	}
	if len(e.Members) > mostEndorsers {
		return fmt.Errorf("a ledger may name %d endorsers", mostEndorsers)
	}
	if e.Need < 1 || e.Need > len(e.Members) {
		return fmt.Errorf("between 1 and %d of these endorsers must be needed, not %d", len(e.Members), e.Need)
	}
	for i, name := range e.Members {
		if r.Member(name) == nil || r.Peer(name) == nil {
			return fmt.Errorf("%.80q is not a peer whose record is approved", name)
		}
		if slices.Contains(e.Members[:i], name) {
			return fmt.Errorf("endorser %s is named twice", name)
		}
	}
	r.Endorsers = e
	return e.Accept.Validate()
}

// Unheeded says why an endorser's word does not count at present, or "" if it does.
func (r *Registry) Unheeded(endorser string, frozen func(peer string) bool) string {
	switch record := r.Member(endorser); {
	case record == nil:
		return "dropped"
	case record.Standing != member.Active:
		return record.Standing.String()
	case r.Suspended(endorser):
		return "suspended"
	case frozen(endorser):
		return "frozen"
	}
	return ""
}

// Endorsed lists the newcomers on whom enough endorsers agree, each with the latest of its records that they have.
func (r *Registry) Endorsed(nowMs int64, frozen func(peer string) bool) (agreed []member.Endorsement) {
	var names []string
	given := map[string][]word{}
	for _, endorser := range r.Endorsers.Members {
		if r.Unheeded(endorser, frozen) != "" {
			continue
		}
		record := r.Member(endorser)
		appendix := record.Appendix()
		for _, e := range appendix.Endorsements {
			if name := e.Record.Name; e.Stands(nowMs) && r.Peer(name) == nil {
				names, given[name] = append(names, name), append(given[name], word{e, record, appendix.Seen})
			}
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if e, found := r.agreement(given[name]); found && e.Record.Standing == member.Active {
			agreed = append(agreed, e)
		}
	}
	return agreed
}

// A word is an endorsement with the record that has it, and the numbers of the records that its endorser had seen.
type word struct {
	member.Endorsement
	in   *member.Record
	seen map[string]uint64
}

// outdates reports whether this endorser had seen a later record of the other. That one may have withdrawn the other
// word, which then never stood together with this one.
func (w word) outdates(other word) bool { return other.in.Number < w.seen[other.in.Name] }

// together counts words of which none outdates another. It leaves out either all that outdate one, or all that are
// outdated. So neither a record that this ledger lacks, nor a false number, costs more than that endorser's own word.
func together(words []word) int {
	var notAhead, notBehind int
	for _, w := range words {
		if !slices.ContainsFunc(words, w.outdates) {
			notAhead++
		}
		if !slices.ContainsFunc(words, func(other word) bool { return other.outdates(w) }) {
			notBehind++
		}
	}
	return max(notAhead, notBehind)
}

// agreement finds none if two different parties each have enough endorsements under one name.
func (r *Registry) agreement(given []word) (best member.Endorsement, found bool) {
	need := r.Endorsers.Need
	for _, w := range given {
		e := w.Endorsement
		backers := slices.DeleteFunc(slices.Clone(given), func(other word) bool {
			// Only endorsers vouch for a first record, which has no signature.
			return !sameParty(e, other.Endorsement) || r.isUnapproved(e.Record, other.Record) ||
				e.Record.Number == 0 && !slices.Equal(e.Record.Encode(), other.Record.Encode())
		})
		switch {
		case len(backers) < need || together(backers) < need:
		case found && !sameParty(e, best):
			return member.Endorsement{}, false
		case (!found || e.Record.Number > best.Record.Number) && (e.Record.Number == 0 || e.Record.Verify() == nil):
			best, found = e, true
		}
	}
	return best, found
}

// isUnapproved reports whether a newcomer's record lacks the consents that an earlier one asks for.
func (r *Registry) isUnapproved(record, other *member.Record) bool {
	return r.Versions.Rules >= GuardedRules && record.Number >= other.Number && record.ID() != other.ID() &&
		record.ApprovedAfter(other) != nil
}

func sameParty(a, b member.Endorsement) bool {
	return a.Record.Key == b.Record.Key && a.Root.Equal(b.Root) && a.Accepts == b.Accepts
}

// CheckUnknown returns an error if the ledger has or had a party of this name, or one whose processes it could name.
// Only the admin can bring such a one in.
func (r *Registry) CheckUnknown(ledger, name string) error {
	clashes := func(other string) bool { return other == name || member.Owns(name, other) || member.Owns(other, name) }
	if clashes(ledger) ||
		slices.ContainsFunc(r.Peers, func(p Peer) bool { return clashes(p.Name) }) ||
		slices.ContainsFunc(r.Members, func(m *member.Record) bool { return clashes(m.Name) }) ||
		slices.ContainsFunc(slices.Concat(r.Relays, r.Gateways, r.Dropped),
			func(n Node) bool { return clashes(n.Name) }) {
		return errors.New("the ledger knows that name already")
	}
	return nil
}
