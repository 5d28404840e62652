package directory

import (
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// EnoughSeats is one more than the validators that may fail, as far as the file knows them. So many of the ledger's
// nodes run whenever it makes blocks, however many spares are off.
func EnoughSeats(l *netfile.Ledger) int {
	return quorum.Faulty(min(len(l.LatestValidators()), len(l.Nodes))) + 1
}
