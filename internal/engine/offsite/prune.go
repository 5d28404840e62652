package offsite

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/storage/archive"
)

// deletionsAtOnce lets one validator outpace the copies of all the others, each of which writes one at a time. So
// pruning keeps up however distant the archive is.
const deletionsAtOnce = 16

// A pruning deletes only what is known to be this ledger's.
type pruning struct {
	*Keeper
	ctx context.Context
	// owners also has the tags that have no mark, once they have been tried.
	owners
}

// prune deletes the checkpoints before one, and the copies of blocks up to it whose spans the archive has.
func (k *Keeper) prune(ctx context.Context, kept uint64) error {
	p := pruning{k, ctx, owners{ours: maps.Clone(k.owners.ours)}}
	end := min(kept, k.config.Archived()+1)
	if err := k.raiseFloors(ctx, end); err != nil {
		return err
	}
	if err := p.checkpoints(kept); err != nil {
		return err
	}
	return p.below(k.name("b"), end/folderBlocks+1, func(number uint64, _ archive.Object) error {
		if err := p.removeBelow(k.blocksPrefix(number), end, p.owns); err != nil {
			return err
		}
		// A piece opens only by its head, so it cannot show whose it is.
		return p.removeBelow(k.piecesPrefix(number), end, func(o archive.Object) (bool, error) {
			return p.ours[tagIn(o)], nil
		})
	})
}

// removeBelow deletes what it is told is needless, of what below visits. It stops at the first failure.
func (p pruning) removeBelow(prefix string, end uint64, isNeedless func(archive.Object) (bool, error)) error {
	deleting, ctx := errgroup.WithContext(p.ctx)
	deleting.SetLimit(deletionsAtOnce)
	err := p.below(prefix, end, func(_ uint64, o archive.Object) error {
		needless, err := isNeedless(o)
		if needless {
			deleting.Go(func() error { return p.Remove(ctx, o.Name) })
		}
		return cmp.Or(err, ctx.Err())
	})
	return cmp.Or(deleting.Wait(), err)
}

// checkpoints knows whose a chunk is only by the manifests of its height. One with none may be a checkpoint that
// another ledger is writing.
func (p pruning) checkpoints(kept uint64) error {
	own, others := map[uint64]bool{}, map[uint64]bool{}
	if err := p.below(p.name("c"), math.MaxUint64, func(height uint64, o archive.Object) error {
		ours, err := p.owns(o)
		if own[height], others[height] = own[height] || ours, others[height] || !ours; !ours || height >= kept {
			return err
		}
		return p.Remove(p.ctx, o.Name)
	}); err != nil {
		return err
	}
	isShared := p.isShared()
	return p.below(p.name("s"), kept, func(height uint64, _ archive.Object) error {
		if others[height] || isShared && !own[height] {
			return nil
		}
		return p.removeBelow(p.chunksPrefix(height), math.MaxUint64, func(archive.Object) (bool, error) {
			return true, nil
		})
	})
}

// below visits what has a prefix and then a number under an end, in order.
func (p pruning) below(prefix string, end uint64, visit func(number uint64, o archive.Object) error) error {
	listed, err := p.numbered(p.ctx, prefix)
	for _, number := range slices.Sorted(maps.Keys(listed)) {
		for _, o := range listed[number] {
			if err == nil && number < end {
				err = visit(number, o)
			}
		}
	}
	return err
}

// owns takes a validator that has left no mark for this ledger's if its first object opens.
func (p pruning) owns(o archive.Object) (bool, error) {
	if _, known := p.ours[tagIn(o)]; !known {
		_, err := p.Get(p.ctx, o)
		if errors.Is(err, archive.ErrMissing) {
			return false, nil // Another validator has just deleted it.
		} else if isSilence(err) {
			return false, err
		}
		p.ours[tagIn(o)] = err == nil
	}
	return p.ours[tagIn(o)], nil
}
