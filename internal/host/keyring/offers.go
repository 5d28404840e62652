package keyring

import (
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// respite is how often one proposer may replace a key that this node finds sound. An honest one does so once, when
// it hears that a node has left. Each new key turns away what is in flight, so one for every turn could shut a
// distant route even if its secret were shared. See journal/proposed-keys.md.
const respite = time.Minute

// Offer is a new key in a proposed block.
type Offer struct {
	Key route.PublicKey
	// Proposer tells the ledger's validators apart.
	Proposer string
	// Late says that an honest proposer has already failed to make this block.
	Late bool
}

// offered is the last key that this node considered from one proposer, in place of the key replaces.
type offered struct {
	key, replaces route.PublicKey
	// unwantedAt is when the proposer last offered a key that this node had no need of.
	unwantedAt time.Time
}

// Backs reports whether this node may vote for a block with the offer. It fetches the secret if that is what is
// missing, so the caller asks again.
//
// A key that a quorum has backed is thus held by an honest node, which gives it to the rest. The exception is a
// late offer to a node that has no key to lose: nodes that cannot reach each other's ledger ports still make blocks.
func (r *Ring) Backs(offer Offer, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if offer.Key.IsZero() || offer.Key == r.tip {
		return true
	}
	if last := r.offers[offer.Proposer]; last.key != offer.Key || last.replaces != r.tip {
		if !r.wanted() {
			if now.Sub(last.unwantedAt) < respite {
				return false
			}
			last.unwantedAt = now
		}
		r.offers[offer.Proposer] = offered{offer.Key, r.tip, last.unwantedAt}
		r.tidy()
	}
	return r.held[offer.Key] != nil || offer.Late && r.wanted()
}
