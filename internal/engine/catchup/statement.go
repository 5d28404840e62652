package catchup

import (
	"crypto/sha256"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A state statement's value is a salt, the digest of the writes, and that of the report.
const stateValueBytes = route.SaltBytes + 2*sha256.Size

// StateStatement is the last statement of every block. It ties the block to the commitment of the one before,
// which is zero for the first, and covers its writes, its time and its events. The record needs its height,
// its time, its sections and their seed. writes is the draft's digest. Outsiders see the statement's hash in
// their proofs, so the block's seed salts it.
func StateStatement(
	network, ledger string, previous route.Hash, record *ledgerv1.Block, writes route.Hash, seed route.Seed,
) []byte {
	salt := seed.Conceal(writes)
	value := append(salt[:route.SaltBytes], stateDigests(previous, record, writes)...)
	return route.Claim{
		Topic: route.StateTopic, Network: network, Ledger: ledger, Height: record.GetHeight(), Value: value,
	}.Statement()
}

// stateDigests is how a block's state statement ends.
func stateDigests(previous route.Hash, record *ledgerv1.Block, writes route.Hash) []byte {
	report := event.Report(previous, record)
	return append(writes[:], report[:]...)
}

var reportDigest = event.Report

// chained reports whether a block ends with a state statement. Those made under rules version 1 have none,
// or a shorter one that their logged writes cannot be checked against.
func chained(record *ledgerv1.Block) bool {
	claim, err := route.DecodeClaim(route.StateTopic, lastStatement(record))
	return err == nil && len(claim.Value) == stateValueBytes
}

func lastStatement(record *ledgerv1.Block) []byte {
	if statements := record.GetStatements(); len(statements) > 0 {
		return statements[len(statements)-1]
	}
	return nil
}

func commitmentOf(record *ledgerv1.Block) route.Hash {
	return route.Commit(record.GetStatements()).Root()
}
