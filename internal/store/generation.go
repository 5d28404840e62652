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
	blocks [][]byte
	keys   int
	slots  []version // the newest version of each key
	older  []version
}

type version struct {
	tag      uint32
	block    uint32 // in blocks
	at       uint32
	previous uint32 // one more than a position in older, or 0
}

// slotsPerLock bounds how long add keeps readers out.
const slotsPerLock = 2048

func newGeneration(base uint64) *generation {
	return &generation{base: base, slots: make([]version, 1)}
}

// successor returns the next generation, with room for as much as this one holds.
func (g *generation) successor() *generation {
	return &generation{base: g.height(), slots: make([]version, slotsFor(g.keys*2/3)), older: make([]version, 0, len(g.older)*5/4)}
}

// get reads a key as it was at a height, which is not below the base.
func (g *generation) get(tag uint32, key []byte, height uint64) (value []byte, found bool) {
	g.mu.RLock()
	v := *g.slot(tag, key)
	visible := uint32(height - g.base)
	for v.block >= visible && v.previous != 0 {
		v = g.older[v.previous-1]
	}
	if found = v.tag != 0 && v.block < visible; found {
		_, value, _ = writeAt(g.blocks[v.block], v.at)
	}
	g.mu.RUnlock()
	return value, found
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
			if k, _, _ := writeAt(g.blocks[v.block], v.at); string(k) == string(key) {
				return v
			}
		}
	}
}

// add takes in the next block. No reader is at that height yet, so it may go in piece by piece.
func (g *generation) add(l *layer, loggedBytes int) {
	g.weight += loggedBytes + l.keys*writeOverheadBytes + blockOverheadBytes
	slots := g.slotsWithRoom(l.keys)
	block := uint32(len(g.blocks))
	g.mu.Lock()
	g.slots = slots
	g.blocks = append(g.blocks, l.writes)
	g.mu.Unlock()

	for piece := range slices.Chunk(l.slots, slotsPerLock) {
		g.mu.Lock()
		for _, write := range piece {
			if write.tag == 0 {
				continue
			}
			key, _, _ := writeAt(l.writes, write.at)
			slot := g.slot(write.tag, key)
			newest := version{tag: write.tag, block: block, at: write.at}
			if slot.tag == 0 {
				g.keys++
			} else {
				g.older = append(g.older, *slot)
				newest.previous = uint32(len(g.older))
			}
			*slot = newest
		}
		g.mu.Unlock()
	}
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

// position locates a write in a generation.
type position struct{ block, at uint32 }

// without returns the last write to each key of a finished generation that another does not hold.
func (g *generation) without(other *generation) []position {
	writes := make([]position, 0, g.keys)
	for piece := range slices.Chunk(g.slots, slotsPerLock) {
		other.mu.RLock()
		for _, v := range piece {
			if v.tag == 0 {
				continue
			}
			if key, _, _ := writeAt(g.blocks[v.block], v.at); other.slot(v.tag, key).tag == 0 {
				writes = append(writes, position{v.block, v.at})
			}
		}
		other.mu.RUnlock()
	}
	return writes
}
