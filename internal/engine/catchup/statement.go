package catchup

import (
	"bytes"
	"crypto/sha256"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A state statement's value is a salt, the digest of the writes, and that of the report.
const stateValueBytes = route.SaltBytes + 2*sha256.Size

// StateStatement is the last statement of every block. Its report ties the block to the commitment of the one before,
// and covers its time and its events. writes is the draft's digest. Outsiders see the statement's hash in their
// proofs, so the block's seed salts it.
func StateStatement(network, ledger string, height uint64, writes, report route.Hash, seed route.Seed) []byte {
	salt := seed.Conceal(writes)
	return route.Claim{
		Topic: route.StateTopic, Network: network, Ledger: ledger, Height: height,
		Value: slices.Concat(salt[:route.SaltBytes], writes[:], report[:]),
	}.Statement()
}

// Seeded is false if a block's state statement shows that it was made from another seed, and so another proposal.
func Seeded(record *ledgerv1.Block, seed route.Seed) bool {
	if !chained(record) {
		return true
	}
	statement, salt := lastStatement(record), seed.Conceal(writesDigest(record))
	return bytes.HasPrefix(statement[len(statement)-stateValueBytes:], salt[:route.SaltBytes])
}

// states reports whether a block's state statement is that of its events and of a draft's writes. Each kind of digest
// has its own prefix, so one cannot pass for the other, and the block's rules need not be known.
func states(previous route.Hash, record *ledgerv1.Block, draft *store.Draft) bool {
	report := event.Report(previous, record)
	rest, reported := bytes.CutSuffix(lastStatement(record), report[:])
	wrote := func(digest route.Hash) bool { return bytes.HasSuffix(rest, digest[:]) }
	return reported && (wrote(draft.Digest()) || wrote(draft.SortedDigest()))
}

// writesDigest needs a block that is chained.
func writesDigest(record *ledgerv1.Block) route.Hash {
	statement := lastStatement(record)
	return route.Hash(statement[len(statement)-2*sha256.Size:])
}

// stateDigests is how a block's state statement ends.
func stateDigests(previous route.Hash, record *ledgerv1.Block, writes route.Hash) []byte {
	report := event.Report(previous, record)
	return append(writes[:], report[:]...)
}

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
