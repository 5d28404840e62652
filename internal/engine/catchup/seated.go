package catchup

import (
	"bytes"
	"context"
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// Seats names the peers that have each proved that they hold another key of a root.
type Seats struct {
	Root  route.TrustRoot
	Peers []string
}

// amongValidators returns a session in which over a third of the validators are enough, or nil. It is for a ledger
// whose spares are away: too few nodes answer, and none of them knows of other validators than this node does.
// See journal/bug-absent-spares-keep-ledger-halted.md.
func (s *session) amongValidators(ctx context.Context) *session {
	if s.config.Seats == nil {
		return nil
	}
	seats := s.config.Seats()
	enough := quorum.Faulty(len(quorum.Validators(seats.Root.Data))) + 1
	if enough >= s.witnesses() || len(seats.Peers) < enough {
		return nil
	}
	tips, err := askAll(ctx, s.links, enough, askTip)
	if err != nil || len(tips) >= s.witnesses() {
		return nil
	}
	few := &session{Node: &Node{config: s.config, store: s.store}}
	few.config.enough = enough
	for _, peer := range s.links {
		if tip := tips[peer]; tip != nil && !bytes.Equal(tip.GetRoot(), seats.Root.Encode()) {
			return nil
		}
		if slices.Contains(seats.Peers, peer.name) {
			few.links = append(few.links, peer)
		}
	}
	return few
}
