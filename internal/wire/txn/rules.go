package txn

import (
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
)

// ErrLaterRules has the text that a program without those rules gives, since a ledger may record it.
var ErrLaterRules = fmt.Errorf("batch: %w", codec.ErrMalformed)

// CheckRules returns ErrLaterRules if the transaction has a form that came after a version of the rules (R17).
func (tx *Tx) CheckRules(rules uint32) error {
	if tx.Batch == nil {
		return nil
	}
	if tx.Batch.Tokens != nil && rules < TokenRules {
		return ErrLaterRules
	}
	for i := range tx.Batch.Ops {
		if tx.Batch.Ops[i].Rules() > rules {
			return ErrLaterRules
		}
	}
	return nil
}
