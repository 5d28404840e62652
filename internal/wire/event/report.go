package event

import (
	"crypto/sha256"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const reportDomain = "ferry/report/v1"

// Report binds a record's time and events to a commitment. A replicated ledger's state statement ends with the
// block's report under the commitment of the block before.
func Report(commitment route.Hash, record *ledgerv1.Block) route.Hash {
	return ReportOf(commitment, record.GetTimeUnixMs(), DigestOf(record))
}

// ReportOf is Report, given the digest of the events.
func ReportOf(commitment route.Hash, timeMs int64, events route.Hash) route.Hash {
	out := codec.AppendUints(append([]byte(reportDomain), commitment[:]...), uint64(timeMs))
	return sha256.Sum256(append(out, events[:]...))
}

// DigestOf is the digest of a record's events.
func DigestOf(record *ledgerv1.Block) route.Hash {
	return Block{
		Results: record.GetResults(), Outcomes: record.GetOutcomes(), Verdicts: record.GetVerdicts(),
		Offers: record.GetOffers(), Logs: record.GetLogs(), Notices: record.GetNotices(), Seed: record.GetSeed(),
	}.Digest()
}

// CommitmentOf is the root of a record's statements. It is zero for nil, which stands before the first block.
func CommitmentOf(record *ledgerv1.Block) route.Hash {
	if record == nil {
		return route.Hash{}
	}
	return route.Commit(record.GetStatements()).Root()
}
