package catchup

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// errStranger is the answer to or from a node of another generation.
var errStranger = errors.New("the two nodes have not met as nodes of one generation")

func (n *Node) isKin(peer identity.PublicKey) bool { return n.config.Kin == nil || n.config.Kin(peer) }

// ancestry is the commitments of the generation's base and of the blocks before it, by height.
type ancestry map[uint64]route.Hash

// readAncestry proves the blocks from the store's last to the base, before any is taken. An attestation cannot, since
// a history that was left has those too. The source is read twice, so that only the hashes are held meanwhile.
func (s *session) readAncestry(ctx context.Context, source *link) (ancestry, error) {
	height, base := s.store.Height(), s.config.Generation
	if height >= base.Height {
		return ancestry{}, nil
	}
	previous, err := s.commitmentAt(height)
	if err != nil {
		return nil, err
	}
	proved := ancestry{}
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
			proved[height] = previous
		}
	}
	if previous != base.Commitment {
		return nil, fmt.Errorf("node %s has another block %d than generation %s", source.name, height, base)
	}
	return proved, nil
}
