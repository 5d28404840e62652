package inspect

import (
	"fmt"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Deal is what one ledger has heard of a deal's legs.
type Deal struct {
	ID         string `json:"id"`
	Legs       []Leg  `json:"legs"`
	Terms      Data   `json:"terms,omitempty"`
	Committing bool   `json:"committing,omitempty"`
	InDoubt    bool   `json:"in_doubt,omitempty"`
}

// Leg is one ledger's part of a deal.
type Leg struct {
	Pair  Pair   `json:"pair"`
	Index uint64 `json:"index"`
	// State is "prepared", "committed" or "rolled back", once the leg has been heard from.
	State       string       `json:"state,omitempty"`
	Attachments []Attachment `json:"attachments,omitempty"`
}

// DealOf returns nil for nil.
func DealOf(d *ferryv1.Deal) *Deal {
	if d == nil {
		return nil
	}
	deal := &Deal{ID: d.Id, Terms: d.Terms, Committing: d.Committing, InDoubt: d.InDoubt}
	for _, leg := range d.Legs {
		state := strings.TrimSuffix(strings.TrimPrefix(words(leg.State), "state "), "unspecified")
		deal.Legs = append(deal.Legs, Leg{pairOf(leg.Pair), leg.Index, state, AttachmentsOf(leg.Attachments...)})
	}
	return deal
}

// inDoubt is given the route into a ledger, which counts legs either way. Those that are not pending there
// are on the route out of it.
func inDoubt(r *Route) Finding {
	ofLegs := r
	if r.Destination.InDoubt > r.Destination.Deferred {
		ofLegs = &Route{From: r.To, To: r.From}
	}
	return routeFinding(DealsInDoubt, ofLegs,
		fmt.Sprintf("legs between %s and %s whose deals are open past their deadlines: %d", r.From, r.To,
			r.Destination.InDoubt),
		"`ferry pending` and `ferry trace` name each deal's ledgers; they end once those can all reach each other, "+
			"or have all settled with those that are gone; if two are gone and the source has paid, a settlement must "+
			"name the deal with --committed")
}
