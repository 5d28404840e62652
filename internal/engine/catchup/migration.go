package catchup

import (
	"context"
	"fmt"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
)

// copies has each peer's last batch of changes, so that confirming a run of blocks fetches each once.
type copies map[*link][]*catchupv1.Change

func (c copies) of(ctx context.Context, peer *link, height uint64) (*catchupv1.Change, error) {
	for len(c[peer]) > 0 && c[peer][0].GetRecord().GetHeight() < height {
		c[peer] = c[peer][1:]
	}
	if len(c[peer]) == 0 {
		response, err := peer.ReadChanges(ctx, &catchupv1.ReadChangesRequest{First: height})
		if err != nil {
			return nil, err
		}
		c[peer] = response.GetChanges()
	}
	if len(c[peer]) == 0 {
		return nil, fmt.Errorf("it lacks block %d", height)
	}
	return c[peer][0], nil
}

// confirmUnchained checks the store's next block, which is from rules version 1, against other peers' copies.
// Its attestation covers neither its writes nor its events. Such a block was shown as soon as one node had it,
// so fewer peers than usual may have it, and then all of those must agree. Every peer has answered the survey.
func (s *session) confirmUnchained(
	ctx context.Context, source *link, found *survey, fetched copies, change *catchupv1.Change,
) error {
	height, others := change.GetRecord().GetHeight(), 0
	for peer, tip := range found.tips {
		if peer != source && tip.GetCommitted() >= height {
			others++
		}
	}
	if others == 0 {
		s.config.Logger.Warn("taking a block of the first release from the only node that has it",
			"height", height, "node", source.name)
	}
	digest, err := s.effectOf(change)
	if err != nil {
		return err
	}
	return s.confirmBy(ctx, min(others, s.witnesses()-1), source,
		claim{digest, func(ctx context.Context, peer *link) ([]byte, error) {
			theirs, err := fetched.of(ctx, peer, height)
			if err != nil {
				return nil, err
			}
			return s.effectOf(theirs)
		}})
}

// effectOf digests what the next block writes and reports. Nodes' logs differ in deletions that change nothing,
// which a draft leaves out.
func (s *session) effectOf(change *catchupv1.Change) ([]byte, error) {
	draft := s.store.Begin()
	defer draft.Abandon()
	if err := draft.Apply(change.GetWrites()); err != nil {
		return nil, err
	}
	return stateDigests(commitmentOf(change.GetRecord()), change.GetRecord(), draft.SortedDigest()), nil
}
