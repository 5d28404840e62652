package catchup

import (
	"context"
	"errors"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

// The peers lose the state that is being copied when they restart, or when this node is away for long. The chunks in
// hand are then brought up to a later state by the writes in between, which the peers have kept for this node.

// resume leaves the spool with a part of the state after a block that is pinned, which may be no part. It fails only if
// too few peers are in reach to tell.
func (s *session) resume(ctx context.Context, kept *spool, record *ledgerv1.Block) error {
	height := record.GetHeight()
	for kept.height > 0 && kept.height < height && kept.isWorthAmending() {
		_, err := fromAny(ctx, s, func(ctx context.Context, source *link) (struct{}, error) {
			return struct{}{}, s.amend(ctx, source, kept, height)
		})
		if err == nil {
			continue
		}
		if _, unheard := s.agreedBlock(ctx, height); unheard != nil {
			return err
		}
		s.config.Logger.Info("cannot go on with an earlier copy of the state", "height", kept.height, "reason", err)
		break
	}
	if kept.height > 0 && kept.commitment != event.CommitmentOf(record) {
		kept.clear()
	}
	return nil
}

// isWorthAmending is false once the chunks are quicker to copy again.
func (p *progress) isWorthAmending() bool {
	return p.writesBytes <= writesPerChunk*max(p.chunkBytes, batchBytes) && p.amendments.Bytes() <= maxAmendmentBytes
}

// amend adds the writes of one or more blocks up to a height, if enough peers have those blocks.
func (s *session) amend(ctx context.Context, source *link, kept *spool, last uint64) error {
	response, err := readChanges(ctx, source, kept.height+1)
	if err != nil {
		return err
	}
	changes := response.GetChanges()
	if changes = changes[:min(uint64(len(changes)), last-kept.height)]; len(changes) == 0 {
		return errors.New("it gave no block")
	}
	var records []*ledgerv1.Block
	for _, change := range changes {
		records = append(records, change.GetRecord())
	}
	if err := s.confirmChain(ctx, source, kept.height+1, kept.commitment, records); err != nil {
		return err
	}
	for _, change := range changes {
		record := change.GetRecord()
		next := entry{height: kept.height + 1, commitment: event.CommitmentOf(record), data: change.GetWrites()}
		if !s.wrote(record, next.data) {
			return fmt.Errorf("the writes of block %d are not those of its state statement", next.height)
		}
		if kept.add(next); kept.height == 0 {
			break // The disk has no room for it.
		}
	}
	return nil
}

// wrote checks a proved block's writes without the state before it, which the digest of rules 2 would need.
func (s *session) wrote(record *ledgerv1.Block, untrusted []byte) bool {
	draft := s.store.Begin()
	defer draft.Abandon()
	return chained(record) && draft.Apply(untrusted) == nil && writesDigest(record) == draft.Digest()
}
