// Package codec is the canonical encoding under everything that Ferry hashes, signs or stores.
//
// Numbers are unsigned LEB128 in their shortest form, and byte strings follow their length, so a
// value has exactly one encoding. Decoded slices and strings share the input's memory: the input
// must never change, and whoever keeps one for long should clone it.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"unsafe"
)

// ErrMalformed reports input that is cut short, too long or not canonical.
var ErrMalformed = errors.New("malformed encoding")

// AppendUints appends each number.
func AppendUints(out []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		out = binary.AppendUvarint(out, number)
	}
	return out
}

// AppendBytes appends data after its length.
func AppendBytes[T ~string | ~[]byte](out []byte, data T) []byte {
	return append(binary.AppendUvarint(out, uint64(len(data))), data...)
}

// AppendBool appends 0 or 1.
func AppendBool(out []byte, value bool) []byte {
	if value {
		return append(out, 1)
	}
	return append(out, 0)
}

// Reader decodes a byte string. After the first error every read returns zero, so a decoder
// reads all its fields and checks once.
type Reader struct {
	input []byte
	// read is an offset, which is cheaper to move on than a slice.
	read   int
	failed bool
}

// NewReader reads from input.
func NewReader(input []byte) Reader { return Reader{input: input} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Len is the number of unread bytes; it is 0 after an error.
func (r *Reader) Len() int { return len(r.input) - r.read }

// Err reports whether a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err, and also fails if any input is left.
func (r *Reader) Done() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	if r.read < len(r.input) && r.input[r.read] < 0x80 {
		r.read++
		return uint64(r.input[r.read-1])
	}
	value, size := binary.Uvarint(r.input[r.read:])
	if size <= 0 || r.input[r.read+size-1] == 0 {
		r.Fail()
		return 0
	}
	r.read += size
	return value
}

// Int reads a number that fits an int64.
func (r *Reader) Int() int64 { return int64(r.UpTo(math.MaxInt64)) }

// UpTo reads a number that is at most limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	value := r.Uint()
	if value > limit {
		r.Fail()
		return 0
	}
	return value
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return r.UpTo(1) == 1 }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.read >= len(r.input) {
		r.Fail()
		return 0
	}
	r.read++
	return r.input[r.read-1]
}

// Take reads size bytes.
func (r *Reader) Take(size uint64) []byte {
	if size > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	start := r.read
	r.read += int(size)
	return r.input[start:r.read:r.read]
}

// Hash reads 32 bytes.
func (r *Reader) Hash() (hash [32]byte) {
	copy(hash[:], r.Take(32))
	return hash
}

// Bytes reads a byte string.
func (r *Reader) Bytes() []byte {
	// Most are names and keys, whose length is one byte.
	if rest := r.input[r.read:]; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		r.read += end
		return rest[1:end:end]
	}
	return r.Take(r.Uint())
}

// Text is Bytes as a string.
func (r *Reader) Text() string { return Text(r.Bytes()) }

// Text is a string that shares the memory of data, which must never change.
func Text(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(uint64(r.Len())) }

// Expect reads a fixed prefix.
func (r *Reader) Expect(prefix string) {
	if string(r.Take(uint64(len(prefix)))) != prefix {
		r.Fail()
	}
}
