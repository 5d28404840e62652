package store

// A load from main memory takes 150 ns when the next step depends on it, and 12 ns among others that
// do not depend on each other. The indexes are far larger than the processor's caches, so work on many
// keys goes in groups: these functions load what a group will need, and the work then finds it cached.
//
// Their results mean nothing. They are returned, and never inlined, so that the loads are compiled.

// groupKeys keeps what a group loads within the first-level cache.
const groupKeys = 64

const cacheLineBytes = 64

// warm loads the start of a write, which usually holds all of it.
func (w *writes) warm(at uint32) uint32 {
	if int(at)+cacheLineBytes >= len(w.packed) {
		return 0
	}
	return uint32(w.packed[at]) + uint32(w.packed[at+cacheLineBytes])
}

//go:noinline
func (l *layer) warmPlaces(group []place) (sum uint32) { //nolint:unparam // see above
	for _, p := range group {
		sum += l.writes.warm(p.at)
	}
	return sum
}

//go:noinline
func (l *layer) warm(tags []uint32) (sum uint32) {
	mask := uint32(len(l.slots) - 1)
	for _, tag := range tags {
		sum += l.slots[tag&mask]
	}
	for _, tag := range tags {
		sum += l.writes.warm(l.placeOf(l.slots[tag&mask], tag).at)
	}
	return sum
}

// warm needs the lock, unless the caller is the writer.
//
//go:noinline
func (g *generation) warm(tags []uint32) (sum uint32) { //nolint:unparam // see above
	mask := uint32(len(g.slots) - 1)
	for _, tag := range tags {
		sum += g.slots[tag&mask].tag
	}
	for _, tag := range tags {
		if v := g.tagged(tag); v.tag != 0 {
			sum += g.blocks[v.block].warm(v.at)
		}
	}
	return sum
}

//go:noinline
func (b blocks) warm(group []position) (sum uint32) { //nolint:unparam // see above
	for _, p := range group {
		sum += b[p.block].warm(p.at)
	}
	return sum
}
