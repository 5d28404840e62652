package broker

import (
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Record returns the record of the block that made this output, for the engine to add the attestation to.
// The cut is when the engine fixed the block's contents.
func (out *Output) Record(height uint64, blockTime, cut time.Time) *ledgerv1.Block {
	return &ledgerv1.Block{
		Height: height, TimeUnixMs: blockTime.UnixMilli(), CutUnixUs: cut.UnixMicro(),
		Results: out.Events.Results, Outcomes: out.Events.Outcomes, Verdicts: out.Events.Verdicts,
		Offers: out.Events.Offers, Logs: out.Events.Logs, Notices: out.Events.Notices,
		Statements: out.Statements, Seed: out.Events.Seed, Steps: uint64(out.Stats.Steps),
		TransactionBytes: uint64(out.Stats.TransactionBytes), ProofBytes: uint64(out.Stats.ProofBytes),
		Timing: out.Timing,
	}
}
