package store

import (
	"bytes"
	"math/bits"
	"slices"

	"tidewater.example/ferry/internal/wire/kv"
)

// A gap lies between two neighbouring keys of the pinned tables. Every new call looks up its dated key, which is
// later than all that were checkpointed, so remembering one gap spares it a seek through each level of Pebble.
type gap struct {
	// after is the key before the gap, and before the key after it. Either is nil if there is no such key.
	after, before []byte
	found         bool
	// misses counts the seeks in a row that found nothing.
	misses uint
}

// minGapMisses keeps kinds of key that are usually present from paying for gaps that they would not meet again.
const minGapMisses = 8

// inGap reports whether a key is known to be absent.
func (c *cursor) inGap(key []byte) bool {
	g := c.gaps[kindOf(key)]
	if g == nil || !g.found || kv.Permanent(key) {
		return false
	}
	return bytes.Compare(g.after, key) < 0 && (g.before == nil || bytes.Compare(key, g.before) < 0)
}

// noteSeek follows each seek of c.key. It looks for the gap around it after ever longer runs of misses.
func (c *cursor) noteSeek(missed bool) {
	kind := kindOf(c.key[1:])
	if c.gaps[kind] == nil {
		c.gaps[kind] = new(gap)
	}
	g := c.gaps[kind]
	if !missed {
		g.misses = 0
		return
	}
	g.misses++
	if g.misses < minGapMisses || bits.OnesCount(g.misses) > 1 {
		return
	}
	g.after, g.before = c.neighbour(c.iterator.SeekLT), c.neighbour(c.iterator.SeekGE)
	g.found = c.err == nil
}

func (c *cursor) neighbour(seek func(key []byte) bool) []byte {
	if c.err != nil {
		return nil
	}
	if !seek(c.key) {
		c.err = c.iterator.Error()
		return nil
	}
	return slices.Clone(c.iterator.Key()[1:])
}
