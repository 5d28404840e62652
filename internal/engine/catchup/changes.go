package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// errGone means that a peer cannot give the next block in a form that can be checked.
var errGone = errors.New("the writes of the next block are not to be had")

// pull takes the blocks that one peer has and the store lacks. It takes none without an attestation beyond both atLeast
// and the generation's base.
func (s *session) pull(ctx context.Context, source *link, found *survey, atLeast uint64) error {
	if err := s.attestOwn(ctx, source, found.tips[source].GetAttested()); err != nil {
		return err
	}
	lone := s.loneTip(ctx, source, found)
	proved, err := s.readAncestry(ctx, source, lone)
	if err != nil {
		return err
	}
	atLeast = max(atLeast, s.config.Generation.Height)
	reading, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	begin := func(first uint64) func() (*catchupv1.ReadChangesResponse, error) {
		return ahead(&running, func() (*catchupv1.ReadChangesResponse, error) {
			return readChanges(reading, source, first)
		})
	}
	if s.store.Height() >= found.tips[source].GetCommitted() {
		return nil
	}
	for await := begin(s.store.Height() + 1); await != nil; {
		first := s.store.Height() + 1
		response, err := await()
		if err != nil {
			return err
		}
		changes := response.GetChanges()
		attested := slices.IndexFunc(changes, func(c *catchupv1.Change) bool {
			return len(c.GetRecord().GetAttestation()) == 0
		})
		if attested < 0 {
			attested = len(changes)
		}
		taken := max(attested, int(min(uint64(len(changes)), max(atLeast+1, first)-first)))
		if first <= lone.Height {
			taken = int(min(uint64(taken), lone.Height+1-first))
			attested = min(attested, taken)
		}
		if taken == 0 {
			return nil
		}
		// A slow machine waits about as long for the link as for the disk, so the next blocks come meanwhile.
		if await = nil; taken == len(changes) && first+uint64(taken) <= response.GetCommitted() {
			await = begin(first + uint64(taken))
		}
		if err := s.take(ctx, source, found, proved, changes[:taken], attested); err != nil {
			return fmt.Errorf("node %s: %w", source.name, err)
		}
	}
	return nil
}

// ahead starts a read, and returns what awaits it.
func ahead[T any](running *sync.WaitGroup, read func() (T, error)) (await func() (T, error)) {
	await = sync.OnceValues(read)
	running.Go(func() { _, _ = await() })
	return await
}

func readChanges(ctx context.Context, source *link, first uint64) (*catchupv1.ReadChangesResponse, error) {
	response, err := askInTurn(ctx, source,
		func(ctx context.Context, peer *link) (*catchupv1.ReadChangesResponse, error) {
			return peer.ReadChanges(ctx, &catchupv1.ReadChangesRequest{First: first})
		})
	// No message may hold a block's writes, which nothing bounds. The state comes in chunks.
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeResourceExhausted {
		err = fmt.Errorf("%w: %w", errGone, err)
	}
	return response, err
}

// attestOwn gets the attestations of blocks that this node committed itself.
func (s *session) attestOwn(ctx context.Context, source *link, upTo uint64) error {
	succession := s.successionBy(func(height uint64) (*ledgerv1.Block, error) {
		if height <= s.store.Height() {
			return s.record(height)
		}
		proved, err := s.readAncestry(ctx, source, route.Attested{})
		if err != nil {
			return nil, err
		}
		return proved.Reseating(height)
	})
	for height := s.store.Attested() + 1; height <= min(s.store.Height(), upTo); height++ {
		response, err := askInTurn(ctx, source,
			func(ctx context.Context, peer *link) (*catchupv1.ReadHistoryResponse, error) {
				return peer.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: height, Last: height})
			})
		if connect.CodeOf(err) == connect.CodeNotFound {
			return fmt.Errorf("%w: %w", errGone, err)
		}
		if err != nil {
			return err
		}
		own, err := s.store.Logged(height)
		if err != nil {
			return err
		}
		root, err := s.RootAt(height)
		if err != nil {
			return fmt.Errorf("%w: %w", errGone, err)
		}
		own.Attestation = nil
		for _, record := range response.GetRecords() {
			own.Attestation = record.GetAttestation()
		}
		if err := succession.follow(root, height, []*ledgerv1.Block{own}); err != nil {
			return fmt.Errorf("node %s's attestation does not fit this node's own block: %w", source.name, err)
		}
		if err := s.store.Attest(own); err != nil {
			return err
		}
	}
	return nil
}

// take checks and commits the blocks after the store's last. The first few come with attestations.
func (s *session) take(
	ctx context.Context, source *link, found *survey, proved *Ancestry, changes []*catchupv1.Change, attested int,
) error {
	first := s.store.Height() + 1
	if attested > 0 && s.store.Attested()+1 < first {
		return fmt.Errorf("block %d has no attestation yet", first-1)
	}
	records := make([]*ledgerv1.Block, len(changes))
	for i, change := range changes {
		records[i] = change.GetRecord()
		if !chained(records[i]) {
			return fmt.Errorf("%w: block %d has no state statement", errGone, first+uint64(i))
		}
		if proved.Denies(first+uint64(i), event.CommitmentOf(records[i])) {
			return fmt.Errorf("it has given two blocks %d", first+uint64(i))
		}
		if err := s.config.Generation.Check(s.config.Network, s.config.Ledger, records[i]); err != nil {
			return err
		}
	}
	root, err := s.RootAt(first)
	if err != nil {
		return err
	}
	if err := s.successionBy(proved.Reseating).follow(root, first, records[:attested]); err != nil {
		return err
	}
	before, err := s.lastRecord()
	if err != nil {
		return err
	}
	previous := event.CommitmentOf(before)
	_, allProved := proved.commitments[first+uint64(len(records))-1]
	if !allProved && (attested < len(records) || found.rotated) {
		if err := s.confirmChain(ctx, source, first, previous, records); err != nil {
			return err
		}
	}
	for i, change := range changes {
		if err := s.commit(previous, change, Note(root, before), i < attested); err != nil {
			return fmt.Errorf("block %d: %w", first+uint64(i), err)
		}
		if i < attested {
			s.taken = records[i]
		}
		before, previous = records[i], event.CommitmentOf(records[i])
		if root, err = RootAfter(before, root); err != nil {
			return err
		}
	}
	return nil
}

// lastRecord is nil for an empty store.
func (s *session) lastRecord() (record *ledgerv1.Block, err error) {
	if height := s.store.Height(); height == s.taken.GetHeight() {
		record = s.taken
	} else if height > 0 {
		record, err = s.record(height)
	}
	return record, err
}

func (s *session) commitmentAt(height uint64) (route.Hash, error) {
	if height == 0 {
		return route.Hash{}, nil
	}
	record, err := s.record(height)
	return event.CommitmentOf(record), err
}

// confirmChain succeeds if enough peers have committed the last block, and it is chained to the others.
func (s *session) confirmChain(
	ctx context.Context, source *link, first uint64, previous route.Hash, records []*ledgerv1.Block,
) error {
	for i, record := range records {
		if !reports(previous, record) {
			return fmt.Errorf("block %d does not follow the one before", first+uint64(i))
		}
		previous = event.CommitmentOf(record)
	}
	last := first + uint64(len(records)) - 1
	return s.confirm(ctx, source, claim{previous[:], func(ctx context.Context, peer *link) ([]byte, error) {
		response, err := peer.Commitment(ctx, &catchupv1.CommitmentRequest{Height: last})
		return response.GetCommitment(), err
	}})
}

func (s *session) commit(previous route.Hash, change *catchupv1.Change, note []byte, attested bool) error {
	record, draft := change.GetRecord(), s.store.Begin()
	defer draft.Abandon()
	if err := draft.Apply(change.GetWrites()); err != nil {
		return err
	}
	if record.GetHeight() != draft.Height() || !states(previous, record, draft) {
		return errors.New("its writes or events are not those of its state statement")
	}
	return s.keep(draft, record, note, attested)
}

// keep commits a block that has been checked. The log gets the note in place of its attestation.
func (s *session) keep(draft *store.Draft, record *ledgerv1.Block, note []byte, attested bool) error {
	event.Bound(record)
	draft.Seal()
	if !attested {
		record.Attestation = note
		return s.store.Commit(record)
	}
	noted := Alias(record)
	noted.Attestation = note
	return s.store.CommitAttested(noted, record)
}
