package offsite

import (
	"cmp"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A descent goes from a proved block towards the first by hashes alone, so it needs no state and no validator's key. It
// reads the copies, and then the spans whose manifests this node can open.
type descent struct {
	*Reader
	top    uint64
	copied *ahead[[]lazyCopy]
	spans  map[uint64][]*archive.Copy
}

// descend gives visit the statements of a block and of each before it, for as long as that returns true.
func (r *Reader) descend(height uint64, commitment route.Hash, visit func(proved *ledgerv1.Block) bool) error {
	top := height
	d := descent{r, top, readAhead(func(below uint64) ([]lazyCopy, error) {
		return r.list(top - min(top, below))
	}), map[uint64][]*archive.Copy{}}
	for isFirst := true; height > 0; height, isFirst = height-1, false {
		var failure error
		proved := d.find(height, &failure, func(record *ledgerv1.Block) bool {
			if isFirst {
				return event.CommitmentOf(record) == commitment
			}
			// Statements commit to the block before only together with their own events, which any copy may have wrong.
			return d.find(height+1, &failure, func(next *ledgerv1.Block) bool {
				return event.CommitmentOf(next) == commitment && catchup.CommitsTo(next, record)
			}) != nil
		})
		if proved == nil {
			return fmt.Errorf("there is no proved copy of block %d: %w", height, cmp.Or(failure, archive.ErrMissing))
		} else if commitment = event.CommitmentOf(proved); !visit(proved) {
			break
		}
	}
	return nil
}

// find returns the first record of a block that fits, or nil.
func (d *descent) find(height uint64, failure *error, fits func(*ledgerv1.Block) bool) *ledgerv1.Block {
	listed, err := d.copied.at(d.top - height)
	note(failure, err)
	for c := range wholly(d.readable(listed, failure), failure) {
		if fits(c.record) {
			return c.record
		}
	}
	for _, span := range d.spansWith(height, failure) {
		for record, err := range span.Blocks(d.ctx, height) {
			if note(failure, err); err == nil && fits(record) {
				return record
			}
		}
	}
	return nil
}

func (d *descent) spansWith(height uint64, failure *error) []*archive.Copy {
	span := catalog.SpanOf(height)
	if d.spans[span] == nil && !isSilence(*failure) {
		delete(d.spans, span+2)
		for listed, err := range d.site.Archive().Copies(d.ctx, span, d.site.Versioned) {
			if note(failure, err); err == nil {
				d.spans[span] = append(d.spans[span], listed)
			}
		}
	}
	return d.spans[span]
}

// ancestry proves the blocks from a height up to the lineage's base. An attestation cannot, since a history that was
// left has those too.
func (r *Reader) ancestry(first uint64) (*catchup.Ancestry, error) {
	proved, base := new(catchup.Ancestry), r.lineage[0].generation
	return proved, r.descend(base.Height, base.Commitment, func(record *ledgerv1.Block) bool {
		proved.Add(record.GetHeight(), record)
		return record.GetHeight() > first
	})
}

// learnValidators has the Reader trust those that were in office at a block, if later ones that it knows have built on
// that block. It reads back to the rotation that seated them.
func (r *Reader) learnValidators(height uint64) error {
	end, err := r.ownBlocks(r.lineage[0]).end(r.lineage[0].generation.Height)
	last := end.last
	if err != nil || last.Height <= height {
		return err
	}
	return r.descend(last.Height, last.Commitment, func(record *ledgerv1.Block) bool {
		root, err := catchup.RootAfter(record, route.TrustRoot{})
		if err != nil || root.Equal(route.TrustRoot{}) {
			return true
		}
		r.learn(root)
		return record.GetHeight() >= height
	})
}

func (r *Reader) learn(root route.TrustRoot) {
	if !slices.ContainsFunc(r.trusted(), root.Equal) {
		r.learned = append(r.learned, root)
		r.owners.seat(root)
	}
}
