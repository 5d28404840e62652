package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// sortedWithout yields, in key order, the last write to each key of a finished generation that
// another does not hold.
func (g *generation) sortedWithout(other *generation) iter.Seq2[[]byte, []byte] {
	writes := g.without(other)
	// The keys are scattered over megabytes of values. Sorting looks at each many times, so they are copied together.
	list := keyList{ends: make([]int, 1, len(writes)+1), keys: make([]byte, 0, len(writes)*usualKeyBytes)}
	for _, w := range writes {
		key, _, _ := writeAt(g.blocks[w.block], w.at)
		list.keys = append(list.keys, key...)
		list.ends = append(list.ends, len(list.keys))
	}
	order := list.order()
	return func(yield func(key, value []byte) bool) {
		for _, i := range order {
			if key, value, _ := writeAt(g.blocks[writes[i].block], writes[i].at); !yield(key, value) {
				return
			}
		}
	}
}

const usualKeyBytes = 40

// keyList is distinct keys, end to end.
type keyList struct {
	keys []byte
	ends []int // key i is keys[ends[i]:ends[i+1]]
	mask uint64
}

func (l *keyList) key(word uint64) []byte {
	i := word & l.mask
	return l.keys[l.ends[i]:l.ends[i+1]]
}

// order returns the keys' positions, in key order.
func (l *keyList) order() []uint64 {
	words := make([]uint64, len(l.ends)-1)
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
		slices.SortFunc(words, func(a, b uint64) int { return bytes.Compare(l.key(a), l.key(b)) })
		return
	}
	for i, word := range words {
		var next [8]byte
		if key := l.key(word); len(key) > depth {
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
