package meter

import (
	"encoding/binary"
	"fmt"
	"math"
)

// The opcodes that the instrumenter treats apart, or writes.
const (
	opUnreachable  = 0x00
	opNop          = 0x01
	opBlock        = 0x02
	opLoop         = 0x03
	opIf           = 0x04
	opElse         = 0x05
	opEnd          = 0x0b
	opBr           = 0x0c
	opBrIf         = 0x0d
	opBrTable      = 0x0e
	opReturn       = 0x0f
	opCall         = 0x10
	opCallIndirect = 0x11
	opDrop         = 0x1a
	opSelect       = 0x1b
	opLocalGet     = 0x20
	opLocalSet     = 0x21
	opLocalTee     = 0x22
	opGlobalGet    = 0x23
	opGlobalSet    = 0x24
	opFirstLoad    = 0x28
	opI32Load8S    = 0x2c
	opI32Load16S   = 0x2e
	opFirstStore   = 0x36
	opI32Store8    = 0x3a
	opLastStore    = 0x3e
	opMemorySize   = 0x3f
	opMemoryGrow   = 0x40
	opI32Const     = 0x41
	opI64Const     = 0x42
	opF32Const     = 0x43
	opF64Const     = 0x44
	opFirstNumeric = 0x45
	opI32Ne        = 0x47
	opI32LtS       = 0x48
	opI32GtU       = 0x4b
	opI64Ne        = 0x52
	opI64LtS       = 0x53
	opF32Eq        = 0x5b
	opF64Eq        = 0x61
	opI32Clz       = 0x67
	opI32Ctz       = 0x68
	opI32Add       = 0x6a
	opI32Sub       = 0x6b
	opI32Mul       = 0x6c
	opI32RemS      = 0x6f
	opI32RemU      = 0x70
	opI32And       = 0x71
	opI32Or        = 0x72
	opI32ShrU      = 0x76
	opI64Clz       = 0x79
	opI64Ctz       = 0x7a
	opI64Add       = 0x7c
	opI64Sub       = 0x7d
	opI64Mul       = 0x7e
	opI64RemS      = 0x81
	opI64RemU      = 0x82
	opI64And       = 0x83
	opI64Or        = 0x84
	opF32Copysign  = 0x98
	opF64Copysign  = 0xa6
	opI64ExtendU   = 0xad
	opF32ConvertU  = 0xb5
	opF64ConvertU  = 0xba
	opI32Extend8S  = 0xc0
	opLastNumeric  = 0xc4
	opPrefix       = 0xfc

	// These follow opPrefix.
	subLastTruncation = 7
	subMemoryCopy     = 10
	subMemoryFill     = 11
)

// Types.
const (
	typeI32     = 0x7f
	typeI64     = 0x7e
	typeF32     = 0x7d
	typeF64     = 0x7c
	typeFuncref = 0x70
	typeFunc    = 0x60
	typeEmpty   = 0x40
)

// A reader decodes the binary format. After its first error it is empty, and every read gives zero.
type reader struct {
	rest []byte
	// err is shared with the readers of its parts.
	err *error
}

func (r *reader) fail(format string, args ...any) {
	if r.rest = nil; *r.err == nil {
		*r.err = fmt.Errorf(format, args...)
	}
}

func (r *reader) more() bool { return len(r.rest) > 0 && *r.err == nil }

func (r *reader) take(size uint32) []byte {
	if uint64(size) > uint64(len(r.rest)) {
		r.fail("it is cut short")
		return nil
	}
	taken := r.rest[:size]
	r.rest = r.rest[size:]
	return taken
}

func (r *reader) byte() byte {
	if taken := r.take(1); len(taken) == 1 {
		return taken[0]
	}
	return 0
}

func (r *reader) u32() uint32 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 || size > binary.MaxVarintLen32 || value > math.MaxUint32 {
		r.fail("a number is malformed")
		return 0
	}
	r.rest = r.rest[size:]
	return uint32(value)
}

// signed reads a number of so many bits.
func (r *reader) signed(bits int) (value int64) {
	for shift := 0; shift < bits; shift += 7 {
		next := r.byte()
		if value |= int64(next&0x7f) << shift; next < 0x80 {
			if spare := 64 - shift - 7; spare > 0 {
				value = value << spare >> spare
			}
			if value<<(64-bits)>>(64-bits) == value && (shift < 63 || next == 0 || next == 0x7f) {
				return value
			}
			break
		}
	}
	r.fail("a number is malformed")
	return 0
}

// upTo reads how many of something there are.
func (r *reader) upTo(most uint32, what string) uint32 {
	count := r.u32()
	if count > most {
		r.fail("it has %d %s, and the limit is %d", count, what, most)
		return 0
	}
	return count
}

// index reads the number of one of the module's own things. What the instrumenter adds comes after those, so this
// check is what keeps the module from reaching it.
func (r *reader) index(count int, what string) uint32 {
	index := r.u32()
	if uint64(index) >= uint64(count) {
		r.fail("there is no %s %d", what, index)
		return 0
	}
	return index
}

func (r *reader) bytes() []byte { return r.take(r.u32()) }

func (r *reader) valueType() byte {
	found := r.byte()
	if found < typeF64 || found > typeI32 {
		r.fail("the value type %#x is not supported", found)
	}
	return found
}

// expect reads one byte that has no other value in the supported part of WebAssembly.
func (r *reader) expect(want byte, otherwise string) {
	if r.byte() != want {
		r.fail("%s", otherwise)
	}
}

// code is part of a module that is being written.
type code []byte

func (c code) op(bytes ...byte) code { return append(c, bytes...) }

func (c code) u32(value uint32) code { return binary.AppendUvarint(c, uint64(value)) }

func (c code) sized(part []byte) code { return append(c.u32(uint32(len(part))), part...) }

func (c code) signed(value int64) code {
	for ; value>>6 != 0 && value>>6 != -1; value >>= 7 {
		c = append(c, byte(value)|0x80)
	}
	return append(c, byte(value)&0x7f)
}

func (c code) i32(value int32) code        { return c.op(opI32Const).signed(int64(value)) }
func (c code) i64(value int64) code        { return c.op(opI64Const).signed(value) }
func (c code) get(local uint32) code       { return c.op(opLocalGet).u32(local) }
func (c code) set(local uint32) code       { return c.op(opLocalSet).u32(local) }
func (c code) tee(local uint32) code       { return c.op(opLocalTee).u32(local) }
func (c code) global(index uint32) code    { return c.op(opGlobalGet).u32(index) }
func (c code) setGlobal(index uint32) code { return c.op(opGlobalSet).u32(index) }
func (c code) call(function uint32) code   { return c.op(opCall).u32(function) }

// ifNegative opens a block that runs if the i64 on the stack is below zero.
func (c code) ifNegative() code { return c.i64(0).op(opI64LtS, opIf, typeEmpty) }

// card turns an address into the place of its mark.
func (c code) card() code { return c.i32(CardBits).op(opI32ShrU) }

// mark notes a write to the card of the address on the stack.
func (c code) mark() code { return c.card().i32(1).op(opI32Store8, 0, 0) }
