package txn

import (
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// OpeningRules is the first version of the rules that takes a route's opening (R14).
const OpeningRules = 8

// ErrLaterRules has the text that a program without those rules gives, since a ledger may record it.
var ErrLaterRules = fmt.Errorf("batch: %w", codec.ErrMalformed)

// CheckRules fails if the transaction has a form that came after a version of the rules (R17).
func (tx *Tx) CheckRules(rules uint32) error {
	if tx.Announcement != nil && tx.Announcement.IsOpening() && rules < OpeningRules {
		return route.ErrMalformedAnnouncement
	}
	if tx.Batch == nil {
		return nil
	}
	for i := range tx.Batch.Ops {
		if tx.Batch.Ops[i].Rules() > rules {
			return ErrLaterRules
		}
	}
	return nil
}
