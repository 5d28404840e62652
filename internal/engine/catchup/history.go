package catchup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

const historyDomain = "ferry/history/v1"

// Backfill copies the history that Level has skipped, and returns at once if there is none. It may run while
// the ledger makes blocks, and goes on after a crash from where it was. It tries until the history is whole,
// or the context ends.
func (n *Node) Backfill(ctx context.Context) error {
	first, last, found := n.store.Gap()
	if !found {
		return nil
	}
	if len(n.config.Peers) == 0 {
		return fmt.Errorf("%w: it lacks blocks %d to %d, and has no other node to copy them from",
			ErrBehind, first, last)
	}
	n.config.Logger.Info("copying the history from the other nodes", "from", first, "to", last)
	return n.persist(ctx, "copy the history", func(s *session) error {
		for first, last, found := n.store.Gap(); found; first, last, found = n.store.Gap() {
			records, err := s.history(ctx, first, min(last, first+batchBlocks-1))
			if err != nil {
				records, err = s.pastDamage(ctx, first, err)
			}
			if err != nil {
				return err
			}
			if err := n.store.Backfill(records); err != nil {
				return err
			}
		}
		n.config.Logger.Info("copied the history")
		return nil
	})
}

// pastDamage follows the failure of a batch. If enough peers have its first block damaged, and the rest are too few
// ever to supply it, this node takes it as damaged too, and reads it from wherever they do.
func (s *session) pastDamage(ctx context.Context, height uint64, failure error) ([]*ledgerv1.Block, error) {
	enough := max(s.witnesses(), len(s.links)-s.witnesses()+1)
	without, _ := askAll(ctx, s.links, enough, func(ctx context.Context, peer *link) (damaged bool, err error) {
		_, err = peer.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: height, Last: height, DigestOnly: true})
		if code := connect.CodeOf(err); code == connect.CodeDataLoss || code == connect.CodeNotFound {
			return code == connect.CodeDataLoss, nil
		}
		return false, errors.New("it may have the block")
	})
	maps.DeleteFunc(without, func(_ *link, damaged bool) bool { return !damaged })
	if len(without) < s.witnesses() {
		return nil, failure
	}
	s.config.Logger.Error("an old block is damaged on the other nodes, so this one goes without it", "height", height)
	return []*ledgerv1.Block{{Height: height}}, nil
}

// history returns one or more attested records from first on, which enough peers agree on.
func (s *session) history(ctx context.Context, first, last uint64) ([]*ledgerv1.Block, error) {
	return fromAny(ctx, s, func(ctx context.Context, source *link) ([]*ledgerv1.Block, error) {
		response, err := source.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: first, Last: last})
		if err != nil {
			return nil, err
		}
		records, digest := response.GetRecords(), newHistoryDigest(response.GetRoot())
		end := first + uint64(len(records)) - 1
		if end < first || end > last {
			return nil, fmt.Errorf("it gave %d records for blocks %d to %d", len(records), first, last)
		}
		for _, record := range records {
			digest.add(record)
		}
		if err := s.confirm(ctx, source, claim{digest[:], func(ctx context.Context, peer *link) ([]byte, error) {
			response, err := peer.ReadHistory(ctx,
				&catchupv1.ReadHistoryRequest{First: first, Last: end, DigestOnly: true})
			return response.GetDigest(), err
		}}); err != nil {
			return nil, err
		}
		if len(response.GetRoot()) == 0 {
			return records, checkHeights(first, records) // Nobody can check their attestations any more.
		}
		root, err := route.DecodeTrustRoot(response.GetRoot())
		if err != nil {
			return nil, err
		}
		return records, s.verify(root, first, records)
	})
}

func checkHeights(first uint64, untrusted []*ledgerv1.Block) error {
	for i, record := range untrusted {
		if height := first + uint64(i); record.GetHeight() != height {
			return fmt.Errorf("it gave block %d for block %d", record.GetHeight(), height)
		}
	}
	return nil
}

// historyDigest covers a trust root and then what all nodes have alike of each record. Which validators
// signed it, and how long it took, differ from node to node.
type historyDigest route.Hash

func newHistoryDigest(root []byte) historyDigest {
	return sha256.Sum256(append([]byte(historyDomain), root...))
}

func (d *historyDigest) add(record *ledgerv1.Block) {
	report := event.Report(commitmentOf(record), record)
	*d = sha256.Sum256(append(d[:], report[:]...))
}
