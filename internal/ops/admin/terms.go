package admin

import (
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// A peer begins to send by the terms in any of the ledger's records, and is frozen if it exceeds what the ledger
// accepts from it (R15). So all records keep the terms of the first, and no new peer is granted less.

// PublishedTerms returns those in a record, which may be nil or describe no ledger.
func PublishedTerms(record *member.Record) (_ registry.Terms, has bool) {
	if record != nil {
		if part, err := netfile.PartOf(record); err == nil && len(part.Ledgers) > 0 {
			return part.Ledgers[0].Terms, true
		}
	}
	return registry.Terms{}, false
}

// Accepts returns the terms for a new peer.
func (a *Admin) Accepts(current *registry.Registry) registry.Terms {
	published, _ := PublishedTerms(current.Member(a.Ledger.Name))
	return a.Ledger.Terms.AtLeast(published)
}
