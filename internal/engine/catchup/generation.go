package catchup

import (
	"context"
	"errors"
	"fmt"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// errStranger is the answer to or from a node of another generation.
var errStranger = errors.New("the two nodes have not met as nodes of one generation")

func (n *Node) isKin(peer identity.PublicKey) bool { return n.config.Kin == nil || n.config.Kin(peer) }

// Ancestry is what hashes prove of the blocks that lead to a known one. The zero value has none.
type Ancestry struct {
	commitments map[uint64]route.Hash
	reseatings  map[uint64]*ledgerv1.Block
}

// Add takes one of those blocks.
func (a *Ancestry) Add(height uint64, record *ledgerv1.Block) {
	if a.commitments == nil {
		a.commitments, a.reseatings = map[uint64]route.Hash{}, map[uint64]*ledgerv1.Block{}
	}
	a.commitments[height] = event.CommitmentOf(record)
	if _, reseated := generation.ReseatedBy(record); reseated {
		a.reseatings[height] = &ledgerv1.Block{Statements: record.GetStatements()}
	}
}

// Denies reports whether it has another block at a height.
func (a *Ancestry) Denies(height uint64, commitment route.Hash) bool {
	proved, known := a.commitments[height]
	return known && proved != commitment
}

// Reseating is a Succession's Proved.
func (a *Ancestry) Reseating(height uint64) (*ledgerv1.Block, error) {
	return a.reseatings[height], nil
}

// readAncestry proves the blocks from the store's last to the base, or to a later block that is proved already, before
// any is taken. Their own attestations cannot, since a history that was left has those too, and retired keys can make
// them. The source is read twice, so that only the hashes are held meanwhile.
func (s *session) readAncestry(ctx context.Context, source *link, end route.Attested) (*Ancestry, error) {
	height, base := s.store.Height(), s.config.Generation
	if end.Height <= base.Height {
		end = route.Attested{Height: base.Height, Commitment: base.Commitment}
	}
	if height >= end.Height {
		return new(Ancestry), nil
	}
	previous, err := s.commitmentAt(height)
	if err != nil {
		return nil, err
	}
	proved := new(Ancestry)
	for height < end.Height {
		response, err := readChanges(ctx, source, height+1)
		if err != nil {
			return nil, err
		}
		changes := response.GetChanges()
		if len(changes) == 0 {
			return nil, fmt.Errorf("node %s gave nothing for block %d", source.name, height+1)
		}
		for _, change := range changes[:min(uint64(len(changes)), end.Height-height)] {
			record := change.GetRecord()
			if height++; !chained(record) {
				return nil, fmt.Errorf("%w: block %d has no state statement", errGone, height)
			}
			if !reports(previous, record) {
				return nil, fmt.Errorf("node %s: block %d does not follow the one before", source.name, height)
			}
			previous = event.CommitmentOf(record)
			proved.Add(height, record)
		}
	}
	if proved.Denies(base.Height, base.Commitment) {
		return nil, fmt.Errorf("node %s has another block %d than generation %s", source.name, base.Height, base)
	} else if previous != end.Commitment {
		return nil, fmt.Errorf("node %s has another block %d than its validators attested", source.name, height)
	}
	return proved, nil
}

// loneTip returns a source's last block if too few peers have later ones than the store to confirm any, and the
// validators in office have attested it. Otherwise it returns zero.
func (s *session) loneTip(ctx context.Context, source *link, found *survey) route.Attested {
	height := found.tips[source].GetAttested()
	if !found.rotated || found.agreed > s.store.Height() || height <= s.store.Height() {
		return route.Attested{}
	}
	response, _ := askInTurn(ctx, source,
		func(ctx context.Context, peer *link) (*catchupv1.ReadHistoryResponse, error) {
			return peer.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: height, Last: height})
		})
	for _, record := range response.GetRecords() {
		if tip, err := s.config.Verifiers.Attested(s.set.Root, record.GetAttestation()); err == nil {
			return tip
		}
	}
	return route.Attested{}
}
