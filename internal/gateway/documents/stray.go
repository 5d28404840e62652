package documents

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A stray is a document that a transfer made whole just as its want ended. The ledger is told, and holds it against its
// sender's quota. See journal/bugs/late-document-is-barred.md.

func transferMark(name copyName, folder string) string {
	return marksOf(name.service, folder) + name.id.String()
}

// markTransfer is the mark of a folder that is being fetched into. It has the size, and the sender who has shown that.
func (s shelf) markTransfer(ctx context.Context, name copyName, folder string, size uint64, peer string) error {
	return s.put(ctx, transferMark(name, folder), fmt.Append(nil, size, " ", peer))
}

func (k *Keeper) mayStray(record *ledgerv1.DocumentsResponse) bool {
	return !record.Held && record.Erasure == nil && k.gateway.Registry().InForce().Rules >= txn.StrayRules
}

func (k *Keeper) reportStray(ctx context.Context, name copyName, size uint64, peer string) error {
	k.Logger.Warn("keeping a document that came just as its call ended", "service", name.service, "id", name.id,
		"peer", peer)
	return failed(k.own(ctx, name.service, txn.Strayed, size, append(name.id[:], peer...)).Failure)
}

// sweepStray is for a gateway that ended before it could tell. It reports whether the document was a stray. One that
// lacks its head is held like any damaged copy, which the next call that brings it mends.
func (k *Keeper) sweepStray(ctx context.Context, name copyName, folder string) (bool, error) {
	const sizeBytes = 20
	mark, err := k.shelf.get(ctx, transferMark(name, folder), make([]byte, sizeBytes+limit.NameBytes))
	digits, peer, _ := strings.Cut(string(mark), " ")
	size, _ := strconv.ParseUint(digits, 10, 64) // No document is empty.
	if isLost(err) || err == nil && (size == 0 || !route.ValidName(peer)) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if erased, err := k.shelf.has(ctx, name.tombstone()); erased || err != nil {
		return false, err
	}
	return true, k.reportStray(ctx, name, size, peer)
}
