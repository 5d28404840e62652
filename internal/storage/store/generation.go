package store

import (
	"slices"
	"sync"
)

// generation indexes the writes of a run of committed blocks. It keeps every version of a key, so
// that a reader can stay at its own height while later blocks are added.
type generation struct {
	base   uint64 // the height before its first block
	weight int    // roughly its bytes in memory and in the log; for the writer alone

	mu     sync.RWMutex
	blocks []writes
	keys   int
	slots  []version // the newest version of each key
	older  []version
}

// position locates a write in a generation.
type position struct{ block, at uint32 }

type version struct {
	tag uint32
	position
	previous uint32 // one more than a position in older, or 0
}

func newGeneration(base uint64) *generation {
	return &generation{base: base, slots: make([]version, 1)}
}

// successor returns the next generation, with room for as much as this one holds.
func (g *generation) successor() *generation {
	return &generation{
		base: g.height(), slots: make([]version, slotsFor(g.keys*2/3)), older: make([]version, 0, len(g.older)*5/4),
	}
}

// get reads a key as it was at a height, which is not below the base.
func (g *generation) get(tag uint32, key []byte, height uint64) (value []byte, found bool) {
	g.mu.RLock()
	p, found := g.asOf(*g.slot(tag, key), height)
	if found {
		_, value = g.write(p)
	}
	g.mu.RUnlock()
	return value, found
}

// asOf goes back from a key's newest version to its last write by a height.
func (g *generation) asOf(v version, height uint64) (write position, found bool) {
	visible := uint32(height - g.base)
	for v.block >= visible && v.previous != 0 {
		v = g.older[v.previous-1]
	}
	return v.position, v.tag != 0 && v.block < visible
}

// slot returns the key's slot, or the empty one that it would take.
func (g *generation) slot(tag uint32, key []byte) *version {
	mask := uint32(len(g.slots) - 1)
	for i := tag & mask; ; i = (i + 1) & mask {
		v := &g.slots[i]
		if v.tag == 0 {
			return v
		}
		if v.tag == tag {
			if k, _ := g.write(v.position); string(k) == string(key) {
				return v
			}
		}
	}
}

// tagged returns the first slot with a tag, whatever its key, or else the empty one that the tag would take.
func (g *generation) tagged(tag uint32) *version {
	mask := uint32(len(g.slots) - 1)
	i := tag & mask
	for g.slots[i].tag != 0 && g.slots[i].tag != tag {
		i = (i + 1) & mask
	}
	return &g.slots[i]
}

func (g *generation) write(p position) (key, value []byte) { return g.blocks[p.block].at(p.at) }

// add takes in the next block. No reader is at that height yet, so it may go in piece by piece.
func (g *generation) add(l *layer, loggedBytes int) {
	g.weight += loggedBytes + l.keys*writeOverheadBytes + blockOverheadBytes
	slots := g.slotsWithRoom(l.keys)
	block := uint32(len(g.blocks))
	g.mu.Lock()
	g.slots = slots
	g.blocks = append(g.blocks, l.writes)
	g.mu.Unlock()

	var m matcher
	for piece := range slices.Chunk(l.slots, 2*groupKeys) {
		for _, write := range piece {
			m.add(write.tag, position{block, write.at})
		}
		g.mu.Lock()
		m.match(g, g, func(tag uint32, write position, slot *version) {
			newest := version{tag: tag, position: write}
			if slot.tag == 0 {
				g.keys++
			} else {
				g.older = append(g.older, *slot)
				newest.previous = uint32(len(g.older))
			}
			*slot = newest
		})
		g.mu.Unlock()
	}
}

// matcher looks up a group of one generation's writes in the index of another, or of the same.
type matcher struct {
	tags           []uint32
	writes, likely []position
}

// add ignores an empty slot.
func (m *matcher) add(tag uint32, write position) {
	if tag != 0 {
		m.tags, m.writes = append(m.tags, tag), append(m.writes, write)
	}
}

// match empties the group, and visits each write with its key's slot, or the empty one that it would take.
// A write's own bytes are read only if its tag is in the index.
func (m *matcher) match(from, in *generation, visit func(tag uint32, write position, slot *version)) {
	in.warm(m.tags)
	m.likely = m.likely[:0]
	for i, tag := range m.tags {
		if in.tagged(tag).tag != 0 {
			m.likely = append(m.likely, m.writes[i])
		}
	}
	from.warmWrites(m.likely)
	for i, tag := range m.tags {
		slot := in.tagged(tag)
		if slot.tag != 0 {
			key, _ := from.write(m.writes[i])
			slot = in.slot(tag, key)
		}
		visit(tag, m.writes[i], slot)
	}
	m.tags, m.writes = m.tags[:0], m.writes[:0]
}

// slotsWithRoom returns the slots, or a larger copy if more keys would fill over three quarters of them.
func (g *generation) slotsWithRoom(more int) []version {
	if 4*(g.keys+more) < 3*len(g.slots) {
		return g.slots
	}
	slots := make([]version, slotsFor(g.keys+more))
	mask := uint32(len(slots) - 1)
	for _, v := range g.slots {
		if v.tag == 0 {
			continue
		}
		i := v.tag & mask
		for slots[i].tag != 0 {
			i = (i + 1) & mask
		}
		slots[i] = v
	}
	return slots
}

// height returns the height of its last block. It is for the writer, or for a finished generation.
func (g *generation) height() uint64 { return g.base + uint64(len(g.blocks)) }

// without returns the last write to each key of a finished generation that another has not written by a height.
func (g *generation) without(other *generation, height uint64) []position {
	writes := make([]position, 0, g.keys)
	var m matcher
	for piece := range slices.Chunk(g.slots, 2*groupKeys) {
		for _, v := range piece {
			m.add(v.tag, v.position)
		}
		other.mu.RLock()
		m.match(g, other, func(_ uint32, write position, slot *version) {
			if _, found := other.asOf(*slot, height); !found {
				writes = append(writes, write)
			}
		})
		other.mu.RUnlock()
	}
	return writes
}
