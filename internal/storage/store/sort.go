package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// sorted yields writes to distinct keys, in key order.
func (b blocks) sorted(writes []position) iter.Seq2[[]byte, []byte] {
	// The keys are scattered over megabytes of values. Sorting looks at each many times, so they are copied together.
	list := keyList{ends: make([]int, 0, len(writes)), keys: make([]byte, 0, len(writes)*usualKeyBytes)}
	for key := range b.each(writes) {
		list.add(key)
	}
	sorted := make([]position, len(writes))
	for to, from := range list.order() {
		sorted[to] = writes[from]
	}
	return b.each(sorted)
}

func (b blocks) each(writes []position) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for group := range slices.Chunk(writes, groupKeys) {
			b.warm(group)
			for _, p := range group {
				if !yield(b.write(p)) {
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
	// spare is as long as the words that are being sorted.
	spare []uint64
}

func (l *keyList) add(key []byte) {
	l.keys = append(l.keys, key...)
	l.ends = append(l.ends, len(l.keys))
}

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
	l.spare = make([]uint64, len(words))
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
	var differing uint64
	for i, word := range words {
		words[i] = wordAt(l.keyOf(word), depth)&^l.mask | word&l.mask
		differing |= words[i] ^ words[0]
	}
	l.sortBy(words, differing&^l.mask)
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

// wordAt returns eight bytes of a key, or as many as it has and then zeros.
func wordAt(key []byte, depth int) (word uint64) {
	if len(key) >= depth+8 {
		return binary.BigEndian.Uint64(key[depth:])
	}
	for i := depth; i < len(key); i++ {
		word |= uint64(key[i]) << (56 - 8*(i-depth))
	}
	return word
}

// sortBy orders words by the only bits in which they differ, with a counting sort for each byte that has any.
func (l *keyList) sortBy(words []uint64, differing uint64) {
	const fewWords = 64
	if len(words) < fewWords && differing != 0 {
		slices.Sort(words)
		return
	}
	from, to := words, l.spare[:len(words)]
	for differing != 0 {
		shift := bits.TrailingZeros64(differing)
		var starts [256]uint32
		for _, word := range from {
			starts[byte(word>>shift)]++
		}
		var sum uint32
		for i, count := range starts {
			starts[i], sum = sum, sum+count
		}
		for _, word := range from {
			to[starts[byte(word>>shift)]] = word
			starts[byte(word>>shift)]++
		}
		from, to, differing = to, from, differing&^(0xff<<shift)
	}
	copy(words, from)
}
