package catchup

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// migrate takes the blocks of rules version 1 that any peer has and the store lacks. Those rules showed a block as soon
// as one node had it, so no quorum can vouch for the ledger's height, and until it has made a later block every node
// must be heard. After that, a node that lacks such blocks copies the state.
func (s *session) migrate(ctx context.Context, tips map[*link]*catchupv1.TipResponse) error {
	own, err := s.tip()
	if err != nil || !s.migrating(own, tips) {
		return err
	}
	if tips, err = askAll(ctx, s.all, len(s.all), askTip); err != nil {
		return fmt.Errorf("the first start after this upgrade needs every node: %w", err)
	}
	if !s.migrating(own, tips) {
		return nil
	}
	var failures error
	var failedBelow uint64
	for _, peer := range s.all {
		if err := s.pullUnchained(ctx, peer, tips); err != nil {
			failures = errors.Join(failures, fmt.Errorf("node %s: %w", peer.name, err))
			failedBelow = max(failedBelow, tips[peer].GetAttested())
		}
	}
	if s.store.Attested() < failedBelow {
		return failures
	}
	return nil
}

// migrating reports whether the ledger has made no block since rules version 1, as far as enough nodes say.
func (s *session) migrating(own *catchupv1.TipResponse, tips map[*link]*catchupv1.TipResponse) bool {
	var old, moved int
	for _, peer := range s.links {
		if tip := tips[peer]; tip.GetChained() {
			moved++
		} else if tip.GetCommitted() > 0 {
			old++
		}
	}
	return !own.GetChained() && moved < s.witnesses && (own.GetCommitted() > 0 || old >= s.witnesses)
}

// pullUnchained takes a peer's attested blocks, up to its first of later rules.
func (s *session) pullUnchained(ctx context.Context, source *link, tips map[*link]*catchupv1.TipResponse) error {
	last, fetched := tips[source].GetAttested(), copies{}
	if err := s.attestOwn(ctx, source, last); err != nil {
		return err
	}
	for height := s.store.Height() + 1; height <= last; height++ {
		change, err := ask(ctx, source, func(ctx context.Context, peer *link) (*catchupv1.Change, error) {
			return fetched.of(ctx, peer, height)
		})
		if connect.CodeOf(err) == connect.CodeNotFound {
			return fmt.Errorf("%w: %w", errGone, err)
		}
		if err != nil || chained(change.GetRecord()) {
			return err
		}
		if err := s.confirmUnchained(ctx, source, tips, fetched, change); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if err := s.commitUnchained(change); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) commitUnchained(change *catchupv1.Change) error {
	draft := s.store.Begin()
	defer draft.Abandon()
	if err := draft.Apply(change.GetWrites()); err != nil {
		return err
	}
	return s.keep(draft, change.GetRecord(), change.GetRecord().GetAttestation(), true)
}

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
// Its attestation covers neither its writes nor its events, unless it has none. Such a block was shown as soon as one
// node had it, so it can be neither believed nor dropped if too few have it.
func (s *session) confirmUnchained(
	ctx context.Context, source *link, tips map[*link]*catchupv1.TipResponse, fetched copies, change *catchupv1.Change,
) error {
	height, others := s.store.Height()+1, 0
	root, err := s.RootAt(height)
	if err != nil {
		return err
	}
	succession := s.successionBy(new(Ancestry).Reseating)
	if err := succession.follow(root, height, []*ledgerv1.Block{change.GetRecord()}); err != nil {
		return err
	}
	for peer, tip := range tips {
		if peer != source && tip.GetCommitted() >= height {
			others++
		}
	}
	if others+1 < s.witnesses && !s.provesIdle(root, change) {
		return fmt.Errorf("%w, and %d must. If that node is sound, stop the nodes and give `ferry restore` its data",
			errFewCopies, s.witnesses)
	}
	digest, err := s.effectOf(change)
	if err != nil {
		return err
	}
	return s.confirmBy(ctx, min(others, s.witnesses-1), source,
		claim{digest, func(ctx context.Context, peer *link) ([]byte, error) {
			theirs, err := fetched.of(ctx, peer, height)
			if err != nil {
				return nil, err
			}
			return s.effectOf(theirs)
		}})
}

// provesIdle reports whether a verified block did nothing. One that wrote anything has a statement of that, and one
// that wrote nothing had nothing to report. Its attestation has the time of the block after it.
func (s *session) provesIdle(root route.TrustRoot, change *catchupv1.Change) bool {
	record := change.GetRecord()
	for _, section := range ledger.Sections(record) {
		if len(*section) > 0 {
			return false
		}
	}
	attested, err := s.config.Verifiers.Attested(root, record.GetAttestation())
	before, errBefore := s.record(s.store.Height())
	return err == nil && errBefore == nil && len(record.GetStatements()) == 0 && len(change.GetWrites()) == 0 &&
		before.GetTimeUnixMs() <= record.GetTimeUnixMs() && record.GetTimeUnixMs() <= attested.TimeMs
}

// effectOf digests what the next block writes and reports. Nodes' logs differ in deletions that change nothing,
// which a draft leaves out.
func (s *session) effectOf(change *catchupv1.Change) ([]byte, error) {
	draft := s.store.Begin()
	defer draft.Abandon()
	if err := draft.Apply(change.GetWrites()); err != nil {
		return nil, err
	}
	return stateDigests(event.CommitmentOf(change.GetRecord()), change.GetRecord(), draft.SortedDigest()), nil
}
