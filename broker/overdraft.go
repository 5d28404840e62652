package broker

// A block ends when its steps or its bytes are spent, and nobody knows what a call takes of either until it has run.
// So a turn is worth one step and that step's part of the bytes, and a route or pair that takes several turns' worth
// at once sits out the others (R9). See journal/fair-turns.md.

// overdrafts has the turns that each route or pair must still sit out. Most have no entry.
type overdrafts[T comparable] map[T]uint64

func (o *overdrafts[T]) add(taker T, turns uint64) {
	if turns == 0 {
		return
	}
	if *o == nil {
		*o = overdrafts[T]{}
	}
	(*o)[taker] += turns
}

// sitsOut reports whether this turn goes to paying off an overdraft.
func (o *overdrafts[T]) sitsOut(taker T) bool {
	turns := (*o)[taker]
	if turns > 0 {
		(*o)[taker] = turns - 1
	}
	return turns > 0
}

// turnBytes is one step's part of a whole block's bytes.
func (e *Env) turnBytes() int { return max(1, e.Bytes/max(1, e.Steps)) }

// A fillMark is how much of a block had been used at some moment.
type fillMark struct{ steps, bytes int }

func (b *Block) markFill() fillMark { return fillMark{b.stats.Steps, b.produced} }

// overdrawn is how many turns beyond one the work since the mark was worth, by whichever it took more of.
func (b *Block) overdrawn(since fillMark, turnBytes int) uint64 {
	return uint64(max(1, b.stats.Steps-since.steps, (b.produced-since.bytes)/turnBytes) - 1)
}
