package process

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
)

// spansAtOnce is how many of the archive's spans are checked together.
const spansAtOnce = 8

// A joining gives a state that came from a checkpoint the blocks before it.
type joining struct {
	ctx        context.Context
	past       *history.History
	blocks     *store.Store
	salvage    *history.Salvage
	succession catchup.Succession
	options    Source
}

// joinHistory closes the gap before a checkpoint. It leaves to the archive the first spans, to which the copies can add
// nothing, and stores the later blocks.
func joinHistory(
	ctx context.Context, p *process, past *history.History, blocks *store.Store, reader *offsite.Reader, options Source,
) error {
	_, last, found := blocks.Gap()
	if !found {
		return nil
	}
	j := &joining{
		ctx: ctx, past: past, blocks: blocks, salvage: past.Salvage(ctx, reader.Records), options: options,
	}
	var err error
	if j.succession, err = successionOf(p, blocks, j.rotations()); err != nil {
		return err
	}
	spans, err := j.spansToLeave(last)
	if err := cmp.Or(err, past.Cover(spans*catalog.SpanBlocks)); err != nil {
		return err
	}
	return j.fill(catalog.FirstOf(spans), last)
}

func successionOf(
	p *process, blocks *store.Store, proved func(uint64) (*ledgerv1.Block, error),
) (s catchup.Succession, err error) {
	s = catchup.Succession{Verifiers: p.Verifiers, Genesis: storedConfig(p).Genesis.Root, Proved: proved}
	err = blocks.View(func(state kv.Reader) { s.Registry = viewOf(p, state).Registry() })
	return s, err
}

func viewOf(p *process, state kv.Reader) *broker.View {
	return broker.New(broker.Config{
		Network: p.Network.Name, Ledger: p.Ledger.Name, Contracts: p.Contracts, Verifier: p.Verifiers,
	}).View(state)
}

// rotations reads each of those blocks once.
func (j *joining) rotations() func(uint64) (*ledgerv1.Block, error) {
	read := map[uint64]func() (*ledgerv1.Block, error){}
	return func(height uint64) (*ledgerv1.Block, error) {
		if read[height] == nil {
			read[height] = sync.OnceValues(func() (*ledgerv1.Block, error) { return j.salvage.Block(height) })
		}
		return read[height]()
	}
}

// spansToLeave counts the first spans, up to a height, that are whole or of which nothing is left.
func (j *joining) spansToLeave(last uint64) (uint64, error) {
	check := func(span uint64) error {
		return j.past.CheckArchived(j.ctx, catalog.FirstOf(span), catalog.LastOf(span))
	}
	spans := last / catalog.SpanBlocks
	for ; spans > 0; spans-- {
		if err := check(spans - 1); err == nil {
			break
		} else if !archive.IsLoss(err) {
			return 0, err
		}
	}
	if j.options.SkipHistory {
		return spans, nil
	}
	losses := make([]error, spans)
	checks, checking := errgroup.WithContext(j.ctx)
	checks.SetLimit(spansAtOnce)
	for span := uint64(0); span+1 < spans && checking.Err() == nil; span++ {
		checks.Go(func() error {
			if losses[span] = check(span); archive.IsLoss(losses[span]) {
				return nil
			}
			return losses[span]
		})
	}
	if err := cmp.Or(checks.Wait(), j.ctx.Err()); err != nil {
		return 0, err
	}
	// A span that failed its turn is archived after later ones. Its blocks still have their copies.
	for span := range spans {
		for height := catalog.FirstOf(span); losses[span] != nil && height <= catalog.LastOf(span); height++ {
			if _, err := j.salvage.Block(height); !archive.IsLoss(err) {
				return span, err
			}
		}
		if losses[span] != nil && !j.options.AcceptLoss {
			return 0, losses[span]
		}
	}
	return spans, nil
}

func (j *joining) fill(first, last uint64) error {
	if err := j.salvage.Chain(first, last); err != nil {
		return err
	}
	var records []*ledgerv1.Block
	for height := first; height <= last; height++ {
		record, err := j.read(height)
		if err != nil {
			return err
		}
		if records = append(records, record); len(records) == blocksAtOnce || height == last {
			if err := j.blocks.Backfill(records); err != nil {
				return err
			}
			records = nil
		}
	}
	return nil
}

// read returns a proved and attested block. If the operator accepts a loss, it returns what is left of one: the block
// without its attestation, or a hole.
func (j *joining) read(height uint64) (*ledgerv1.Block, error) {
	record, err := j.salvage.Block(height, j.verify)
	if !archive.IsLoss(err) || !j.options.AcceptLoss {
		return record, err
	}
	if record, err = j.salvage.Block(height); archive.IsLoss(err) {
		return store.Hole(height), j.past.ExpectHole(height)
	} else if err == nil {
		record.Attestation = nil
	}
	return record, err
}

// verify takes any attestation if the rotation to its validators is lost, as a node does.
func (j *joining) verify(record *ledgerv1.Block) error {
	var unread error
	succession := j.succession
	succession.Proved = func(height uint64) (rotation *ledgerv1.Block, _ error) {
		rotation, unread = j.succession.Proved(height)
		return rotation, unread
	}
	err := succession.Verify(record)
	if err == nil || archive.IsLoss(unread) {
		return nil
	}
	return cmp.Or(unread, fmt.Errorf("a copy lacks its validators' attestation, so %w: %w", archive.ErrDamaged, err))
}
