package connect

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// Deal is what an app learns of the deal that a call is a leg of.
type Deal struct {
	ID string `json:"id"`
	// Legs are the services that take part.
	Legs []string `json:"legs,omitempty"`
	// Terms has those that a connector shows as text, and TermsBase64 any others.
	Terms       string `json:"terms,omitempty"`
	TermsBase64 []byte `json:"terms_base64,omitempty"`
}

// DealOf returns nil for no deal.
func DealOf(deal *ferryv1.Deal) *Deal {
	if deal == nil {
		return nil
	}
	shown := &Deal{ID: deal.Id, TermsBase64: deal.Terms}
	for _, leg := range deal.Legs {
		shown.Legs = append(shown.Legs, leg.Pair.GetTo())
	}
	return shown
}

// Deadline returns an offer's deadline. A peer chooses it, so it is kept to the years that JSON and databases can hold.
func Deadline(offer *ferryv1.Offer) time.Time {
	const endOf9999Ms = 253402300799_000
	return time.UnixMilli(min(max(offer.DeadlineUnixMs, 0), endOf9999Ms)).UTC()
}

// VoteOn turns an app's accept, refuse or defer into a vote. An app that accepts has reserved durably, and will obey
// the verdict. That is all that a deal asks of a leg that prepares.
func VoteOn(offer *ferryv1.Offer, answer string, result []byte, documents ...string) client.Vote {
	return client.Vote{
		Refuse: answer == "refuse", Defer: answer == "defer", Prepare: answer == "accept" && offer.Deal != nil,
		Result: result, Attachments: Attach(documents),
	}
}
