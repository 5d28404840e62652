package process

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrStale means that a ledger has gone past a copy of it.
var ErrStale = errors.New("the copy lacks later blocks")

// CheckLatest returns nil if the copy has every block that a gone ledger ever showed, and ErrStale if it has not. Any
// other error says why that is unknown. heard is the link of the last segment that a peer has taken from the ledger.
func (s *Stored) CheckLatest(ctx context.Context, peer string, heard route.Hash) error {
	if !s.hasSealed(peer, heard) {
		return fmt.Errorf("%w: %s has taken a segment that it does not have", ErrStale, peer)
	}
	q, isArchive := s.question, s.question.archiveRead
	if q.asker == nil {
		return errors.New("no witness can be asked without the key of one of the ledger's nodes")
	}
	q.archiveRead, q.gone = true, true // The caller reads the archive as a copy of its own, unless it is lost.
	found, err := q.ask(ctx)
	objecting := hindsight.Only(found.Unheard, hindsight.Unheard.Objects)
	members := hindsight.Only(found.Unheard, func(u hindsight.Unheard) bool { return u.Role == hindsight.Member })
	switch {
	case found.Proof != nil:
		return fmt.Errorf("%w: %s", ErrStale, found.Proof.Explain(s.Height))
	case len(objecting) > 0:
		return fmt.Errorf("%w, according to %s", ErrStale, hindsight.Describe(objecting))
	case len(found.reseated) > 0:
		return fmt.Errorf("the copy is from before a reseat, unless that order was given up, according to %s",
			hindsight.Describe(found.reseated))
	case err != nil:
		return err
	case !isArchive:
		return errors.New("the ledger may have made blocks after the backup")
	case s.Doubt == nil && len(members) > 0:
		return fmt.Errorf("there is no word of later blocks from %s", hindsight.Describe(members))
	}
	return s.Doubt
}

// hasSealed reports whether a link is that of the last segment which a peer has acked, or of a later one.
func (s *Stored) hasSealed(peer string, link route.Hash) bool {
	head, acked, _ := s.Outgoing(peer)
	for number := acked.Segment + 1; number <= head.Segment; number++ {
		if segment, kept := s.Segment(peer, number); kept && segment.Head.Link == link {
			return true
		}
	}
	return acked.Link == link
}
