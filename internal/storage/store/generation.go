package store

import (
	"slices"
	"sync"
)

// generation indexes the writes of a run of committed blocks, together with those of the generation before, so
// that a look-up asks one table. It keeps every version of a key from its own blocks, so that a reader can stay at its
// own height while later blocks are added.
type generation struct {
	base uint64 // the height before its first block
	// inherited counts the first blocks, which are those of the generation before. They are checkpointed while this
	// one is open.
	inherited int
	weight    int // roughly the bytes of its own blocks in memory and in the log; for the writer alone
	// dead are the large values that await shedding, oldest first. They are for the writer too.
	dead []deaths

	mu     sync.RWMutex
	blocks blocks
	keys   int
	slots  []version // the newest version of each key
	older  []version
}

type blocks []writes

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

// successor returns the next generation, which inherits this one's own blocks. It is for the writer.
func (g *generation) successor() *generation {
	next := &generation{
		base: g.start(), inherited: g.own(), blocks: slices.Clone(g.blocks[g.inherited:]),
		slots: newSlots[version](slotsFor(g.keys * 2 / 3)), older: make([]version, 0, len(g.older)*5/4),
		dead: g.inheritedDeaths(),
	}
	for _, v := range g.slots {
		if v.tag != 0 && int(v.block) >= g.inherited {
			insert(next.slots, version{tag: v.tag, position: position{v.block - uint32(g.inherited), v.at}})
			next.keys++
		}
	}
	return next
}

// start returns the height before its own first block.
func (g *generation) start() uint64 { return g.base + uint64(g.inherited) }

// own counts its own blocks. It is for the writer.
func (g *generation) own() int { return len(g.blocks) - g.inherited }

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
			if k, _ := g.blocks.write(v.position); string(k) == string(key) {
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

func (b blocks) write(p position) (key, value []byte) { return b[p.block].at(p.at) }

// add takes in the next block. No reader is at that height yet, so it may go in piece by piece.
func (g *generation) add(l *layer, loggedBytes int) {
	g.weight += loggedBytes + l.keys*writeOverheadBytes + blockOverheadBytes
	slots := g.slotsWithRoom(l.keys)
	block := uint32(len(g.blocks))
	g.mu.Lock()
	g.slots = slots
	g.blocks = append(g.blocks, l.writes)
	g.mu.Unlock()

	tags := make([]uint32, 0, groupKeys)
	for group := range slices.Chunk(l.places, groupKeys) {
		tags = tags[:0]
		for _, p := range group {
			if p.tag != 0 {
				tags = append(tags, p.tag)
			}
		}
		g.warm(tags)
		l.warmPlaces(group)
		g.mu.Lock()
		for _, p := range group {
			if p.tag != 0 {
				g.supersede(version{tag: p.tag, position: position{block, p.at}})
			}
		}
		g.mu.Unlock()
	}
}

// supersede makes a write the newest version of its key. It needs the lock.
func (g *generation) supersede(newest version) {
	key, _ := g.blocks.write(newest.position)
	slot := g.slot(newest.tag, key)
	if slot.tag == 0 {
		g.keys++
	} else {
		g.noteDeath(slot.position)
		g.older = append(g.older, *slot)
		newest.previous = uint32(len(g.older))
	}
	*slot = newest
}

// slotsWithRoom returns the slots, or a larger copy if more keys would fill over three quarters of them.
func (g *generation) slotsWithRoom(more int) []version {
	if 4*(g.keys+more) < 3*len(g.slots) {
		return g.slots
	}
	slots := newSlots[version](slotsFor(g.keys + more))
	for _, v := range g.slots {
		if v.tag != 0 {
			insert(slots, v)
		}
	}
	return slots
}

// insert takes the version of a key that the slots do not have.
func insert(slots []version, v version) {
	mask := uint32(len(slots) - 1)
	i := v.tag & mask
	for slots[i].tag != 0 {
		i = (i + 1) & mask
	}
	slots[i] = v
}

// height returns the height of its last block. It is for the writer.
func (g *generation) height() uint64 { return g.base + uint64(len(g.blocks)) }

// unsuperseded returns the inherited writes that are still their keys' last at a height that has been added.
func (g *generation) unsuperseded(height uint64) (last []position) {
	g.mu.RLock()
	// If the slots are outgrown meanwhile, these still have every version up to that height.
	slots, last := g.slots, make([]position, 0, g.keys/2)
	g.mu.RUnlock()
	for piece := range slices.Chunk(slots, 16*groupKeys) {
		g.mu.RLock()
		for _, v := range piece {
			if p, found := g.asOf(v, height); found && int(p.block) < g.inherited {
				last = append(last, p)
			}
		}
		g.mu.RUnlock()
	}
	return last
}
