package registry

import (
	"bytes"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/member"
)

// Peers cannot see a ledger's approvals. So once its record names its admins, each admin who signs the next record, or
// a change of the admins, adds a consent that the record can carry (G1). See journal/record-approvers.md.

// Succession is that of the ledger's own record, and the Handovers since.
func (r *Registry) Succession(ledger string) member.Succession {
	own := r.Member(ledger)
	if own == nil || r.Versions.Rules < GuardedRules {
		return nil
	}
	return append(own.Succession(), r.Handovers...)
}

// approvers are the present admins, of whom so many are needed.
func (r *Registry) approvers(need int) (a member.Approvers) {
	if need > 1 {
		a.Need = need
		for _, admin := range r.Admins() {
			a.Keys = append(a.Keys, admin.Key)
		}
	}
	return a
}

// ToName returns what the ledger's next record is to name, under a key and for a number of approvals. Each peer
// approves a new key by hand, so nobody need hand over to its approvers.
func (r *Registry) ToName(ledger string, key Key, need int) (s member.Succession) {
	if own := r.Member(ledger); own != nil && own.Key == key {
		s = r.Succession(ledger)
	}
	if first := r.approvers(need); s.Present().Need == 0 && first.Need > 0 && r.Versions.Rules >= GuardedRules {
		first.Number = s.Present().Number + 1
		s = append(s, first)
	}
	return s
}

// NamesItsAdmins is false if peers would take the ledger's next record on the word of others than its admins.
func (r *Registry) NamesItsAdmins(ledger string) bool {
	own := r.Member(ledger)
	return own == nil || own.Succession().Present().SameAs(r.approvers(r.Need()))
}

// Handover returns the approvers to whom a change leads, or nil if the record's need not consent to it.
func (r *Registry) Handover(ledger string, change Change) *member.Approvers {
	if !change.altersAdmins() {
		return nil
	}
	present := r.Succession(ledger).Present()
	next, err := r.With(change)
	if err != nil || present.Need == 0 {
		return nil
	}
	after := next.approvers(next.Need())
	if after.SameAs(present) || after.SameAs(r.approvers(r.Need())) {
		return nil
	}
	after.Number, after.Announcement = present.Number+1, r.Member(ledger).Announcement()
	return &after
}

func (c Change) altersAdmins() bool {
	return c.SetAdmin != nil || c.SetKey != nil || c.RemoveKey != "" || c.SetApprovals != 0
}

// follows reports whether a change enters a record of the ledger's under the key that it has.
func (r *Registry) follows(ledger string, change Change) bool {
	own := r.Member(ledger)
	return own != nil && change.SetMember != nil && change.SetMember.Name == ledger && change.SetMember.Key == own.Key
}

// Statement returns what each signer of a change must consent to, or nil.
func (r *Registry) Statement(ledger string, change Change) []byte {
	if handover := r.Handover(ledger, change); handover != nil {
		return handover.Statement(r.Member(ledger))
	} else if r.follows(ledger, change) && r.Succession(ledger).Present().Need > 0 {
		return change.SetMember.Statement()
	}
	return nil
}

// Consents returns those of an entry that peers will ask for, and reports whether there are enough.
func (r *Registry) Consents(ledger string, change Change, entry *LogEntry) (_ []member.Consent, enough bool) {
	statement := r.Statement(ledger, change)
	if statement == nil {
		return nil, true
	}
	var given []member.Consent
	for _, signature := range entry.Signatures {
		if signature.Consent != nil && !signature.Void {
			given = append(given, *signature.Consent)
		}
	}
	present := r.Succession(ledger).Present()
	counted := present.Among(statement, given)
	return counted, len(counted) == present.Need
}

// IsApproved reports whether an entry has all the signatures that its change needs.
func (r *Registry) IsApproved(ledger string, change Change, entry *LogEntry) bool {
	_, signed := r.Approvers(entry.SignedBy)
	_, consented := r.Consents(ledger, change, entry)
	return signed && consented || r.IsAnnouncement(ledger, change)
}

// IsAnnouncement reports whether a change enters the record to which the admins consented with their last handover.
func (r *Registry) IsAnnouncement(ledger string, change Change) bool {
	return len(r.Handovers) > 0 && r.follows(ledger, change) && change.SetMember.Announces() &&
		bytes.Equal(change.SetMember.Statement(), change.SetMember.Naming(r.Succession(ledger)).Statement()) &&
		r.Handovers[len(r.Handovers)-1].Announcement == r.Member(ledger).Announcement()
}

// CheckApprovers refuses a change after which peers could not follow the ledger's records, or would go by other admins.
func (r *Registry) CheckApprovers(ledger string, change Change) error {
	if r.Handover(ledger, change) != nil && len(r.Handovers) >= member.MostSuccessions {
		return fmt.Errorf("the admins have changed %d times since the last record, so publish one first",
			len(r.Handovers))
	}
	// A ledger that needs one admin is about to need as many as its record names.
	need := r.Need()
	if need == 1 && change.SetMember != nil {
		need = change.SetMember.Succession().Present().Need
	}
	if r.namesOthers(ledger, change, need) {
		return errors.New("the record does not name the present admins")
	} else if r.follows(ledger, change) && r.Versions.Rules >= GuardedRules {
		return change.SetMember.ApprovedAfter(r.Member(ledger))
	}
	return nil
}

// NamesFormerAdmins reports whether a waiting record of the ledger's was drafted before its admins changed.
func (r *Registry) NamesFormerAdmins(ledger string, change Change) bool {
	return r.namesOthers(ledger, change, r.Need())
}

func (r *Registry) namesOthers(ledger string, change Change, need int) bool {
	record := change.SetMember
	if record == nil || record.Name != ledger || r.Versions.Rules < GuardedRules {
		return false
	}
	named, present := record.Succession().Present(), r.Succession(ledger).Present()
	if r.follows(ledger, change) && present.Need > 0 {
		return !bytes.Equal(named.Statement(record), present.Statement(record))
	}
	return named.Need > 0 && !named.SameAs(r.approvers(need))
}
