package record

import (
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func (r *Record) addBlock(*Ledger, *ledgerv1.Block) error {
	return errors.ErrUnsupported
}
