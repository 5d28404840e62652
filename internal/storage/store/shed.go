package store

import (
	"slices"
	"time"
)

// Most of a generation's bytes are segments' bodies, which are deleted a few blocks after they were written. Only a
// reader at an earlier height can want one then. Each snapshot holds its own list of blocks, so the generation takes
// such values out of a copy of the list, and the collector frees them when the last of those readers has gone.

// deaths are the large values that one block deleted or replaced.
type deaths struct {
	height uint64
	at     time.Time
	values []position
	bytes  int
}

// noteDeath takes a write that the generation's last block has superseded.
func (g *generation) noteDeath(old position) {
	if int(old.at) < len(g.blocks[old.block].packed) {
		return
	}
	if len(g.dead) == 0 || g.dead[len(g.dead)-1].height != g.height() {
		g.dead = append(g.dead, deaths{height: g.height(), at: time.Now()})
	}
	_, value := g.blocks.write(old)
	last := &g.dead[len(g.dead)-1]
	last.values, last.bytes = append(last.values, old), last.bytes+len(value)
}

// shed lets go of the large values that no new snapshot or export can need, once they are worth it.
func (s *Store) shed(now time.Time) {
	g, attested := s.epoch.memory, s.Attested()
	due, bytes := 0, 0
	for ; due < len(g.dead) && g.dead[due].height <= attested && now.Sub(g.dead[due].at) >= exportWithin; due++ {
		bytes += g.dead[due].bytes
	}
	if bytes < leastShedBytes {
		return
	}
	lighter, copied := slices.Clone(g.blocks), map[uint32]bool{}
	for _, d := range g.dead[:due] {
		for _, p := range d.values {
			block := &lighter[p.block]
			if !copied[p.block] {
				block.large, copied[p.block] = slices.Clone(block.large), true
			}
			block.large[int(p.at)-len(block.packed)].value = nil
		}
	}
	s.mu.Lock()
	s.epoch.blocks, s.epoch.earliest = lighter, max(s.epoch.earliest, g.dead[due-1].height)
	s.mu.Unlock()
	g.mu.Lock()
	g.blocks = lighter
	g.mu.Unlock()
	g.dead = slices.Delete(g.dead, 0, due)
}

// inheritedDeaths returns those of the generation's own blocks, at their positions in its successor.
func (g *generation) inheritedDeaths() (inherited []deaths) {
	for _, d := range g.dead {
		moved := deaths{height: d.height, at: d.at}
		for _, p := range d.values {
			if _, value := g.blocks.write(p); int(p.block) >= g.inherited {
				moved.values = append(moved.values, position{p.block - uint32(g.inherited), p.at})
				moved.bytes += len(value)
			}
		}
		inherited = append(inherited, moved)
	}
	return slices.DeleteFunc(inherited, func(d deaths) bool { return d.bytes == 0 })
}
