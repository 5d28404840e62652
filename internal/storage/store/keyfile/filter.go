package keyfile

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// The filter is a Bloom filter in lines of 64 bytes, each with its own checksum. The first half of a key chooses
// its line, in key order, and the second half its bits. About one absent key in a thousand passes.
const (
	lineBytes   = 64
	lineBits    = 8 * (lineBytes - 4)
	keysPerLine = 30
	bitsPerKey  = 8
)

func (l *layout) lineOf(key *Key) int64 {
	line, _ := bits.Mul64(binary.BigEndian.Uint64(key[:]), uint64(l.lines()))
	return int64(line)
}

// bitsOf returns the positions that a key sets in its line.
func bitsOf(key *Key) (positions [bitsPerKey]uint16) {
	const golden = 0x9e3779b97f4a7c15
	mixed := binary.BigEndian.Uint64(key[8:])
	for i := range positions {
		mixed *= golden
		positions[i] = uint16((mixed >> 32) * lineBits >> 32)
	}
	return positions
}

func (f *File) mayHold(key *Key) (bool, error) {
	number := f.lineOf(key)
	line := f.filter[number*lineBytes:][:lineBytes]
	if binary.BigEndian.Uint32(line[lineBits/8:]) != f.checksum(number, line[:lineBits/8]) {
		return false, fmt.Errorf("%w: line %d of its filter fails its checksum", ErrDamaged, number)
	}
	all := byte(1)
	for _, bit := range bitsOf(key) {
		all &= line[bit/8] >> (bit % 8)
	}
	return all == 1, nil
}

// Warm loads what Get will need of the filter for each key, so that the cache misses overlap. Its result means nothing.
//
//go:noinline
func (f *File) Warm(keys []Key) (sum byte) {
	for i := range keys {
		sum += f.filter[f.lineOf(&keys[i])*lineBytes]
	}
	return sum
}
