package catchup

import (
	"context"
	"errors"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// errStranger is the answer to or from a node of another generation.
var errStranger = errors.New("the two nodes have not met as nodes of one generation")

func (n *Node) isKin(peer identity.PublicKey) bool { return n.config.Kin == nil || n.config.Kin(peer) }

// Ancestry is what hashes prove of the blocks that lead to a generation's base. The zero value has none.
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

// readAncestry proves the blocks from the store's last to the base, before any is taken. An attestation cannot, since
// a history that was left has those too. The source is read twice, so that only the hashes are held meanwhile.
func (s *session) readAncestry(ctx context.Context, source *link) (*Ancestry, error) {
	height, base := s.store.Height(), s.config.Generation
	if height >= base.Height {
		return new(Ancestry), nil
	}
	previous, err := s.commitmentAt(height)
	if err != nil {
		return nil, err
	}
	proved := new(Ancestry)
	for height < base.Height {
		response, err := readChanges(ctx, source, height+1)
		if err != nil {
			return nil, err
		}
		changes := response.GetChanges()
		if len(changes) == 0 {
			return nil, fmt.Errorf("node %s gave nothing for block %d", source.name, height+1)
		}
		for _, change := range changes[:min(uint64(len(changes)), base.Height-height)] {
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
	if previous != base.Commitment {
		return nil, fmt.Errorf("node %s has another block %d than generation %s", source.name, height, base)
	}
	return proved, nil
}
