package offsite

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// A crash in the middle of the uploads leaves too few shards of a block to give it back. So does a lost store, or a
// replica that lags, and the block may then have been attested. Only the seats that sign through this very archive can
// tell the two apart: one that has no finished copy here has not signed. See spec/gate.pml.

// Abandoned is a block of which validators have begun to write shards, and that they have not attested. Once they are
// stopped, they never will. The zero value is none.
type Abandoned struct {
	Height uint64
	// signable has the commitment of each finished copy, by the name of its validator's gate.
	signable map[string]route.Hash
}

// Excuses reports whether a block that a node has signed is this one, and its own copy is there. If that is gone, the
// archive has lost what it had, and shows nothing.
func (a Abandoned) Excuses(node *Openings, height uint64, commitment route.Hash) bool {
	if height != a.Height || len(a.signable) == 0 {
		return false
	}
	noted, _ := node.change(func(*notes) {}) // Notes that cannot be read excuse nothing.
	return slices.ContainsFunc(noted.Open, func(gate opening) bool { return a.signable[gate.Name] == commitment })
}

// refuting is how many seats must lack a copy of a block for one of them to be a sound member of any quorum.
func refuting(root route.TrustRoot) int {
	seats := len(quorum.Validators(root.Data))
	return seats - quorum.Threshold(seats) + quorum.Faulty(seats) + 1
}

// uploads is how far the seats have got with their copies of one block.
type uploads struct {
	Abandoned
	// hasHead says that any of the copies is a shard.
	hasHead bool
	// finished has the tags of the seats that have left anything but an unfinished shard.
	finished []string
}

func (w *walk) uploadsOf(height uint64) (uploads, error) {
	found := uploads{Abandoned: Abandoned{height, map[string]route.Hash{}}}
	ofSeats, _, err := w.exhibits(height)
	for _, x := range ofSeats {
		c, err := w.open(x, height)
		isFinished := !errors.Is(err, archive.ErrMissing)
		if err == nil && c.layout != nil {
			found.hasHead = true
			isFinished, err = w.isFinished(w.f, c)
		}
		if isSilence(err) {
			return found, err
		} else if !isFinished {
			continue
		}
		if found.finished = append(found.finished, tagIn(x.Object)); err == nil {
			found.signable[w.f.gatesPrefix()+tagIn(x.Object)] = c.commitment
		}
	}
	return found, err
}

// judgeShards is for the block after the last, which no copy gives. If a seat has begun a shard of it, it is a doubt
// unless it is abandoned and no seat can have signed it. A finished shard is also what is left if others were deleted.
func (b *rebuilding) judgeShards() (Abandoned, error) {
	w := b.walk(b.lineage[0])
	next, err := w.uploadsOf(b.last.GetHeight() + 1)
	if b.hasNextHead = b.hasNextHead || next.hasHead; err != nil || !b.hasNextHead {
		return Abandoned{}, err
	}
	gates, err := b.site.Gates(b.ctx, w.f.generation)
	lacking := slices.DeleteFunc(gates.here, func(tag string) bool { return slices.Contains(next.finished, tag) })
	if b.site.Archive().IsWhole() && countSeats(lacking, b.root) >= refuting(b.root) {
		if b.unproved = nil; len(next.finished) > 0 {
			b.unproved = fmt.Errorf("it lacks block %d: %w to join its shards, so that block was never confirmed, "+
				"unless objects have been deleted", next.Height, errUnproved)
		}
		return next.Abandoned, err
	}
	b.unproved = fmt.Errorf("block %d may have been attested: %w to join its shards", next.Height, errUnproved)
	return Abandoned{}, err
}

// abandonedAtJoin goes by the word of the first machine's restore, after which more shards may have landed.
func (r *Reader) abandonedAtJoin() (Abandoned, error) {
	for _, f := range r.folders {
		if generation.Compare(f.generation, r.joined) < 0 && !r.joined.Rehearsal {
			if next, err := r.walk(f).uploadsOf(r.joinedAt + 1); err != nil || next.hasHead {
				return next.Abandoned, err
			}
		}
	}
	return Abandoned{}, nil
}
