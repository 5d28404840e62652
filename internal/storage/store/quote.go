package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"slices"
	"sort"

	"tidewater.example/ferry/internal/wire/codec"
)

// Most bytes of a block's large values are payloads, which came in its transactions and so are in the journal already.
// The log names those bytes in place of repeating them. It finds them by content, so the broker knows nothing of this,
// and a payload that is missed is only written twice.

// source is a part of an entry of the journal, with its place there.
type source struct {
	height, file, at uint64
	bytes            []byte
}

// quote is a passage that follows so many literal bytes.
type quote struct {
	after uint64
	passage
}

const wordBytes = 8

// concordance has the word at each anchorBytes of some sources.
type concordance struct {
	sources []source
	// starts has the number of each source's first anchor, of so many in all.
	starts  []int
	anchors int
	// A slot has half of a word's hash above the number of its anchor. A word takes the place of any other.
	slots []uint64
	shift int
	// credit is what the search may still spend, in bytes that would cost as much to write.
	credit int
}

func hashWord(at []byte) uint64 { return binary.LittleEndian.Uint64(at) * 0x9e3779b97f4a7c15 }

func checkOf(hash uint64) uint64 { return hash>>8&(1<<32-1) | 1 }

func newConcordance(sources []source) *concordance {
	c := &concordance{sources: sources, credit: quoteCreditBytes}
	for _, s := range sources {
		c.starts, c.anchors = append(c.starts, c.anchors), c.anchors+len(s.bytes)/anchorBytes
	}
	c.slots = make([]uint64, slotsFor(c.anchors))
	c.shift = 64 - bits.TrailingZeros(uint(len(c.slots)))
	for i, s := range sources {
		for anchor := range len(s.bytes) / anchorBytes {
			hash := hashWord(s.bytes[anchor*anchorBytes:])
			c.slots[hash>>c.shift] = checkOf(hash)<<32 | uint64(c.starts[i]+anchor)
		}
	}
	return c
}

// find returns the first stretch of a value that it comes upon in the sources. Its steps are odd, so they meet an
// anchor within anchorBytes of them, and they lengthen in a value that is new.
func (c *concordance) find(value []byte) (_ quote, found bool) {
	for at := 0; at+wordBytes <= len(value) && c.credit > 0; at += 3 + 2*(at>>10) {
		c.credit--
		hash := hashWord(value[at:])
		slot := c.slots[hash>>c.shift]
		if slot>>32 != checkOf(hash) {
			continue
		}
		anchor := int(uint32(slot))
		i := sort.SearchInts(c.starts, anchor+1) - 1
		s, from := c.sources[i], (anchor-c.starts[i])*anchorBytes
		before, after := sharedEnd(value[:at], s.bytes[:from]), sharedStart(value[at:], s.bytes[from:])
		if before+after >= leastQuoteBytes {
			c.credit += before + after - worthyQuoteBytes
			return quote{uint64(at - before), passage{s.file, s.at + uint64(from-before), uint64(before + after)}}, true
		}
	}
	return quote{}, false
}

func sharedStart(a, b []byte) (n int) {
	for _, step := range [...]int{256, 16, 1} {
		for n+step <= min(len(a), len(b)) && string(a[n:n+step]) == string(b[n:n+step]) {
			n += step
		}
	}
	return n
}

func sharedEnd(a, b []byte) (n int) {
	for _, step := range [...]int{16, 1} {
		for n+step <= min(len(a), len(b)) && string(a[len(a)-n-step:][:step]) == string(b[len(b)-n-step:][:step]) {
			n += step
		}
	}
	return n
}

// quoted returns a block's writes with quotes from its sources, or nil if there is none to make. That is the number of
// quotes, each one's four numbers, a checksum of what they stand for, and then the literal bytes.
func (j *journal) quoted(w *writes, sources []source) [][]byte {
	if len(sources) == 0 || len(w.large) == 0 {
		return nil
	}
	if j.resting > 0 {
		j.resting--
		return nil
	}
	var quotes []quote
	c, sum := newConcordance(sources), uint32(j.salt)
	parts, literal := [][]byte{nil, w.packed}, len(w.packed)
	for _, write := range w.large {
		parts, literal = append(parts, write.head), literal+len(write.head)
		rest := write.value
		for q, found := c.find(rest); found; q, found = c.find(rest) {
			sum = crc32.Update(sum, castagnoli, rest[q.after:][:q.size])
			parts, rest = append(parts, rest[:q.after]), rest[q.after+q.size:]
			quotes, literal = append(quotes, quote{q.after + uint64(literal), q.passage}), 0
		}
		parts, literal = append(parts, rest), literal+len(rest)
	}
	if c.credit <= c.anchors*anchorCostBytes {
		j.resting = restingBlocks
	}
	if len(quotes) == 0 {
		return nil
	}
	j.noteQuoted(quotes)
	table := codec.AppendUints(nil, uint64(len(quotes)))
	for _, q := range quotes {
		table = codec.AppendUints(table, q.after, q.file, q.at, q.size)
	}
	parts[0] = codec.AppendUints(table, uint64(sum))
	return parts
}

// unquoted takes writes that have passed their frame's checksum. Its error wraps fs.ErrNotExist if they quote a file
// that the journal has given up.
func (j *journal) unquoted(quoted []byte) (_ []byte, err error) {
	r := codec.NewReader(quoted)
	quotes, size := make([]quote, r.UpTo(uint64(len(quoted)))), uint64(0)
	for i := range quotes {
		quotes[i] = quote{r.Uint(), passage{r.Uint(), r.Uint(), r.Uint()}}
		size += quotes[i].size
	}
	defer func() {
		if err != nil && slices.ContainsFunc(quotes, func(q quote) bool { return !j.has(q.file) }) {
			err = fmt.Errorf("%w: %w", err, fs.ErrNotExist)
		}
	}()
	want, sum := r.Uint(), uint32(j.salt)
	plain, reader := make([]byte, 0, size+uint64(r.Len())), passageReader{dir: j.dir}
	defer reader.close()
	for _, q := range quotes {
		plain = append(plain, r.Take(q.after)...)
		into := plain[len(plain):][:q.size]
		if err := reader.read(into, q.passage); err != nil {
			return nil, err
		}
		plain, sum = plain[:len(plain)+len(into)], crc32.Update(sum, castagnoli, into)
	}
	if plain = append(plain, r.Rest()...); r.Done() != nil || uint64(sum) != want {
		return nil, fmt.Errorf("%w: the transactions in %s are damaged", ErrCorrupt, journalName(reader.number))
	}
	return plain, nil
}
