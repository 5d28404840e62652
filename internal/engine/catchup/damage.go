package catchup

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest"
)

// pastDamage follows the failure of a batch. If enough peers have its first block damaged, and the rest are too few
// ever to supply it, this node takes it as damaged too, and reads it from wherever they do.
func (s *session) pastDamage(ctx context.Context, height uint64, failure error) ([]*ledgerv1.Block, error) {
	if !s.isDamaged(ctx, height, false) {
		return nil, failure
	}
	s.config.Logger.Error("an old block is damaged on the other nodes, so this one goes without it", "height", height)
	return []*ledgerv1.Block{store.Hole(height)}, nil
}

// IsLost reports whether the ledger has lost a block, by the word of nodes that have looked in their own archive.
func (n *Node) IsLost(ctx context.Context, height uint64) (lost bool) {
	err := n.persist(ctx, "ask for an old block", func(s *session) error {
		lost = s.isDamaged(ctx, height, true)
		return nil
	})
	return lost && err == nil
}

func (s *session) isDamaged(ctx context.Context, height uint64, anywhere bool) bool {
	request := &catchupv1.ReadHistoryRequest{First: height, Last: height, DigestOnly: true, Anywhere: anywhere}
	enough := max(s.witnesses, len(s.links)-s.witnesses+1)
	answers, _ := askAll(ctx, s.links, enough, func(ctx context.Context, peer *link) (unread, err error) {
		_, err = peer.ReadHistory(ctx, request)
		if code := connect.CodeOf(err); code == connect.CodeDataLoss || code == connect.CodeNotFound {
			return err, nil
		}
		return nil, err
	})
	damaged, lacking := 0, 0
	for _, unread := range answers {
		if unread != nil {
			lacking++
		}
		if connect.CodeOf(unread) == connect.CodeDataLoss {
			damaged++
		}
	}
	if s.set.Holds(light.Self) {
		lacking++
	}
	return damaged >= s.witnesses && lacking >= s.set.Quorum()
}

func isBare(record *ledgerv1.Block) bool { return len(record.GetAttestation()) == 0 }

// confirmBare succeeds if enough peers have lost the attestation of a block that they agree on. A restore keeps such a
// block if the archive has lost the copies of the next.
func (s *session) confirmBare(ctx context.Context, source *link, height uint64, record *ledgerv1.Block) error {
	if record.GetHeight() != height {
		return fmt.Errorf("it gave block %d for block %d", record.GetHeight(), height)
	}
	return s.confirm(ctx, source, claim{nil, func(ctx context.Context, peer *link) ([]byte, error) {
		response, err := peer.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: height, Last: height})
		if len(response.GetRecords()) == 0 {
			return nil, cmp.Or(err, store.ErrNoBlock)
		}
		return response.GetRecords()[0].GetAttestation(), nil
	}})
}

// withoutRoot returns one or more of the confirmed records of validators whose rotation is lost. Nobody can check their
// attestations, so each has only signatures that enough peers hold, and no attestation if those are too few.
func (s *session) withoutRoot(
	ctx context.Context, first uint64, records []*ledgerv1.Block,
) ([]*ledgerv1.Block, error) {
	request := &catchupv1.ReadHistoryRequest{First: first, Last: first + uint64(len(records)) - 1}
	copies, err := askAll(ctx, s.links, s.witnesses, func(ctx context.Context, peer *link) ([]*ledgerv1.Block, error) {
		response, err := peer.ReadHistory(ctx, request)
		return response.GetRecords(), err
	})
	if err != nil {
		return nil, err
	}
	for i, record := range records {
		if height := first + uint64(i); record.GetHeight() != height {
			return nil, fmt.Errorf("it gave block %d for block %d", record.GetHeight(), height)
		}
		var attestations [][]byte
		for _, copied := range copies {
			if i < len(copied) {
				attestations = append(attestations, copied[i].GetAttestation())
			}
		}
		record.Attestation = attest.Corroborate(attestations, s.witnesses)
		if record.Attestation == nil && i > 0 && len(attestations) < len(copies) {
			return records[:i], nil // A peer's batch has ended, and its next may have what is lacking.
		}
	}
	return records, nil
}
