package documents

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A stray is a document that a transfer made whole just as its want ended. The ledger is told, and holds it against its
// sender's quota. See journal/bugs/late-document-is-barred.md.

// markTransfer is the mark of a folder that is being fetched into. Its content is the sender.
func (s shelf) markTransfer(ctx context.Context, h *head, peer string) error {
	return s.put(ctx, marksOf(h.service, h.folder)+h.id.String(), []byte(peer))
}

func (k *Keeper) mayStray(record *ledgerv1.DocumentsResponse) bool {
	return !record.Held && record.Erasure == nil && k.gateway.Registry().InForce().Rules >= txn.StrayRules
}

func (k *Keeper) reportStray(ctx context.Context, h *head, peer string) error {
	k.Logger.Warn("keeping a document that came just as its call ended", "service", h.service, "id", h.id, "peer", peer)
	return failed(k.own(ctx, h.service, txn.Strayed, h.Size, append(h.id[:], peer...)).Failure)
}

// sweepStray is for a gateway that ended before it could tell. It reports whether the document was a stray.
func (k *Keeper) sweepStray(ctx context.Context, name copyName, folder string) (bool, error) {
	peer, err := k.shelf.get(ctx, marksOf(name.service, folder)+name.id.String(), make([]byte, limit.NameBytes))
	if isLost(err) || err == nil && !route.ValidName(string(peer)) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	h, err := k.shelf.readHead(ctx, name)
	if isLost(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, k.reportStray(ctx, &h, string(peer))
}
