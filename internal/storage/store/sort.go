package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// sortedWithout yields, in key order, the last write to each key of a finished generation that
// another has not written by a height.
func (g *generation) sortedWithout(other *generation, height uint64) iter.Seq2[[]byte, []byte] {
	writes := g.without(other, height)
	// The keys are scattered over megabytes of values. Sorting looks at each many times, so they are copied together.
	list := keyList{ends: make([]int, 0, len(writes)), keys: make([]byte, 0, len(writes)*usualKeyBytes)}
	for key := range g.each(writes) {
		list.add(key)
	}
	sorted := make([]position, len(writes))
	for to, from := range list.order() {
		sorted[to] = writes[from]
	}
	return g.each(sorted)
}

func (g *generation) each(writes []position) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for group := range slices.Chunk(writes, groupKeys) {
			g.warmWrites(group)
			for _, p := range group {
				if !yield(g.write(p)) {
					return
				}
			}
		}
	}
}

const usualKeyBytes = 40

// keyList is keys, end to end.
type keyList struct {
	keys []byte
	ends []int
	mask uint64
}

func (l *keyList) add(key []byte) {
	l.keys = append(l.keys, key...)
	l.ends = append(l.ends, len(l.keys))
}

func (l *keyList) reset() { l.keys, l.ends = l.keys[:0], l.ends[:0] }

func (l *keyList) key(i int) []byte {
	if i == 0 {
		return l.keys[:l.ends[0]]
	}
	return l.keys[l.ends[i-1]:l.ends[i]]
}

func (l *keyList) keyOf(word uint64) []byte { return l.key(int(word & l.mask)) }

// order returns the positions of distinct keys, in key order.
func (l *keyList) order() []uint64 {
	words := make([]uint64, len(l.ends))
	for i := range words {
		words[i] = uint64(i)
	}
	l.mask = 1<<((bits.Len(uint(len(words)))+7)/8*8) - 1
	l.sort(words, 0)
	for i := range words {
		words[i] &= l.mask
	}
	return words
}

// sort orders keys that agree in their first depth bytes. Each word holds a key's position in its low
// bytes, and gets that key's next few bytes above them, so most of the work is sorting plain integers.
func (l *keyList) sort(words []uint64, depth int) {
	const fewKeys, maxDepth = 4, 512
	if len(words) <= fewKeys || depth > maxDepth {
		slices.SortFunc(words, func(a, b uint64) int { return bytes.Compare(l.keyOf(a), l.keyOf(b)) })
		return
	}
	for i, word := range words {
		var next [8]byte
		if key := l.keyOf(word); len(key) > depth {
			copy(next[:], key[depth:])
		}
		words[i] = binary.BigEndian.Uint64(next[:])&^l.mask | word&l.mask
	}
	slices.Sort(words)
	for len(words) > 0 {
		n := 1
		for n < len(words) && words[n]&^l.mask == words[0]&^l.mask {
			n++
		}
		if n > 1 {
			l.sort(words[:n], depth+bits.LeadingZeros64(l.mask)/8)
		}
		words = words[n:]
	}
}
