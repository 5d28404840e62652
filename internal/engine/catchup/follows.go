package catchup

import (
	"bytes"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// Follows checks a block's time and events against its state statement, if it has one, and that it continues the
// block before. That is nil for the first.
func Follows(previous, untrusted *ledgerv1.Block) error {
	if chained(untrusted) && !reports(event.CommitmentOf(previous), untrusted) {
		return fmt.Errorf("the events of block %d are not those of its state statement", untrusted.GetHeight())
	}
	return nil
}

// CommitsTo reports whether a block's statements, if they are true, prove those of the block before.
func CommitsTo(next, previous *ledgerv1.Block) bool {
	return chained(next) && reports(event.CommitmentOf(previous), next)
}

// reports is true if a block's state statement has its time and events, and the commitment of the block before.
func reports(previous route.Hash, record *ledgerv1.Block) bool {
	report := event.Report(previous, record)
	return bytes.HasSuffix(lastStatement(record), report[:])
}
