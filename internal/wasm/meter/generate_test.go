package meter

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// A generator makes a valid module that uses every supported instruction, with loops and calls that need not end.
type generator struct {
	random *rand.Rand
	// plainNaNs has the module itself pass each NaN through a function, so that it can be compared with a metered one.
	plainNaNs bool
	out       code
	budget    int
	// labels has, for each open block, whether a branch to it takes no value.
	labels []bool
}

const (
	generatedFunctions = 4
	generatedPages     = 2
)

var valueTypes = []byte{typeI32, typeI64, typeF32, typeF64}

// Each function has two locals of each type, and the module one global, in the order of valueTypes.
func (g *generator) local(kind byte) uint32 { return uint32(typeI32-kind) + 4*g.random.Uint32N(2) }

// numerics has ranges of opcodes, each with the types of its operands and then of its result.
var numerics = []struct {
	first, last byte
	types       string
}{
	{0x45, 0x45, "ii"}, {0x46, 0x4f, "iii"}, {0x50, 0x50, "li"}, {0x51, 0x5a, "lli"}, {0x5b, 0x60, "ffi"},
	{0x61, 0x66, "ddi"}, {0x67, 0x69, "ii"}, {0x6a, 0x78, "iii"}, {0x79, 0x7b, "ll"}, {0x7c, 0x8a, "lll"},
	{0x8b, 0x91, "ff"}, {0x92, 0x98, "fff"}, {0x99, 0x9f, "dd"}, {0xa0, 0xa6, "ddd"}, {0xa7, 0xa7, "li"},
	{0xa8, 0xa9, "fi"}, {0xaa, 0xab, "di"}, {0xac, 0xad, "il"}, {0xae, 0xaf, "fl"}, {0xb0, 0xb1, "dl"},
	{0xb2, 0xb3, "if"}, {0xb4, 0xb5, "lf"}, {0xb6, 0xb6, "df"}, {0xb7, 0xb8, "id"}, {0xb9, 0xba, "ld"},
	{0xbb, 0xbb, "fd"}, {0xbc, 0xbc, "fi"}, {0xbd, 0xbd, "dl"}, {0xbe, 0xbe, "if"}, {0xbf, 0xbf, "ld"},
	{0xc0, 0xc1, "ii"}, {0xc2, 0xc4, "ll"},
}

var typeOfLetter = map[byte]byte{'i': typeI32, 'l': typeI64, 'f': typeF32, 'd': typeF64}

// These have the type of each load and of each store, in the order of their opcodes.
const loaded, stored = "ilfdiiiillllll", "ilfdiilll"

func generate(seed uint64, plainNaNs bool) []byte {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0)), plainNaNs: plainNaNs}
	types := code{
		3, typeFunc, 1, typeI32, 1, typeI64, typeFunc, 1, typeF32, 1, typeF32, typeFunc, 1, typeF64, 1, typeF64,
	}
	functions, elements := code{generatedFunctions + 2}, code{1, 0}.i32(0).op(opEnd, generatedFunctions)
	bodies, globals := code{generatedFunctions + 2}, code{4}
	for i := range byte(generatedFunctions) {
		functions, elements, bodies = functions.op(0), elements.op(i), bodies.sized(g.function())
	}
	for _, kind := range valueTypes {
		g.out = nil
		g.constant(kind)
		globals = globals.op(kind, 1).op(g.out...).op(opEnd)
	}
	bodies = bodies.op(plainNaNFunctions()...)
	return code(header).op(sectionType).sized(types).op(sectionFunction).sized(functions.op(1, 2)).
		op(sectionTable).sized(code{1, typeFuncref, 0, generatedFunctions + 1}).
		op(sectionMemory).sized(code{1, 1, generatedPages, generatedPages}).op(sectionGlobal).sized(globals).
		op(sectionExport).sized(code{1}.sized([]byte("main")).op(0, 0)).op(sectionElement).sized(elements).
		op(sectionCode).sized(bodies).
		op(sectionData).sized(code{1, 0}.i32(1000).op(opEnd).sized([]byte("\xff\xff\xa0\xff\x01\x00\xf4\x7f data")))
}

// plainNaNFunctions has the bodies of the functions that give one NaN for any, for f32 and f64.
func plainNaNFunctions() code {
	const f32Ne, f64Ne = 0x5c, 0x62
	return code{}.
		sized(noLocals().get(0).get(0).op(f32Ne, opIf, typeF32).i32(0x7fc00000).op(0xbe, opElse).get(0).
			op(opEnd, opEnd)).
		sized(noLocals().get(0).get(0).op(f64Ne, opIf, typeF64).i64(0x7ff8<<48).op(0xbf, opElse).get(0).
			op(opEnd, opEnd))
}

func (g *generator) function() code {
	g.out, g.budget, g.labels = code{7}, 150, []bool{false}
	for i := 1; i < 8; i++ {
		g.out = g.out.op(1, valueTypes[i%4])
	}
	g.statements(12)
	g.expression(typeI64)
	return g.out.op(opEnd)
}

func (g *generator) one(of int) bool { return g.random.IntN(of) == 0 }

func (g *generator) emit(bytes ...byte) { g.out = g.out.op(bytes...) }

func pick[T any](g *generator, from ...T) T { return from[g.random.IntN(len(from))] }

func (g *generator) constant(kind byte) {
	switch kind {
	case typeI32:
		g.out = g.out.i32(
			pick(g, 0, 1, -1, math.MinInt32, g.random.Int32N(5000), g.random.Int32N(5000), g.random.Int32()))
	case typeI64:
		g.out = g.out.i64(pick(g, 0, 1, -1, math.MinInt64, g.random.Int64N(5000), g.random.Int64()))
	case typeF32:
		g.out = binary.LittleEndian.AppendUint32(g.out.op(opF32Const),
			pick(g, 0, 1<<31, 0x7f800000, 0xffa00001, math.Float32bits(g.random.Float32()*99), g.random.Uint32()))
	default:
		g.out = binary.LittleEndian.AppendUint64(g.out.op(opF64Const),
			pick(g, 0, 1<<63, 0x7ff<<52, 0xfff4<<48|1, math.Float64bits(g.random.Float64()*99), g.random.Uint64()))
	}
}

// address is mostly within the memory.
func (g *generator) address() {
	const i32WrapI64 = 0xa7
	switch g.random.IntN(40) {
	case 0:
		g.out = g.out.i32(pick[int32](g, -1, -Shift, generatedPages*PageBytes, generatedPages*PageBytes-4))
	case 1, 2, 3, 4, 5, 6:
		g.out = g.out.get(g.local(typeI64)).op(i32WrapI64)
	case 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18:
		g.out = g.out.get(g.local(typeI32))
	default:
		g.expression(typeI32)
		if g.out = g.out.i32(PageBytes - 1).op(opI32And); g.one(3) {
			g.out = g.out.tee(g.local(typeI32))
		}
	}
}

func (g *generator) offset() uint32 {
	return pick(g, 0, 8, TailBytes-8, TailBytes-7, TailBytes, CardBytes-1, g.random.Uint32N(3*CardBytes))
}

func (g *generator) expression(kind byte) {
	g.budget--
	switch choice := g.random.IntN(24); {
	case g.budget <= 0 || choice < 3:
		g.constant(kind)
	case choice < 7:
		g.out = g.out.get(g.local(kind))
	case choice == 7:
		g.out = g.out.global(uint32(typeI32 - kind))
	case choice == 8:
		g.small(kind)
		g.out = g.out.tee(g.local(kind))
	case choice == 9:
		g.expression(kind)
		g.expression(kind)
		g.expression(typeI32)
		g.emit(opSelect)
	case choice == 10:
		g.block(opBlock, kind, func() { g.statements(2); g.expression(kind) })
	case choice < 13:
		which := g.random.IntN(len(loaded))
		for typeOfLetter[loaded[which]] != kind {
			which = g.random.IntN(len(loaded))
		}
		g.address()
		g.out = g.out.op(opFirstLoad+byte(which), 0).u32(g.offset())
	case choice == 13 && kind == typeI64:
		g.call()
	case choice == 13 && kind == typeI32 && g.one(2):
		g.out = g.out.i32(g.random.Int32N(3)-1).op(opMemoryGrow, 0, opMemorySize, 0, opI32Add)
	case choice == 14 && kind >= typeI64:
		sub := byte(g.random.IntN(4))
		g.expression(typeF32 - sub/2)
		g.emit(opPrefix, sub+4*(typeI32-kind))
	default:
		g.numeric(kind)
	}
}

// small keeps most integers fit to be addresses.
func (g *generator) small(kind byte) {
	switch g.expression(kind); {
	case g.one(16):
	case kind == typeI32:
		g.out = g.out.i32(PageBytes - 1).op(0x71)
	case kind == typeI64:
		g.out = g.out.i64(-1<<32 | (PageBytes - 1)).op(0x83)
	}
}

func (g *generator) numeric(kind byte) {
	found := pick(g, numerics...)
	for typeOfLetter[found.types[len(found.types)-1]] != kind ||
		found.first >= 0xa8 && found.last <= 0xb1 && !g.one(8) {
		found = pick(g, numerics...)
	}
	for i := range len(found.types) - 1 {
		g.expression(typeOfLetter[found.types[i]])
	}
	op := found.first + byte(g.random.IntN(int(found.last-found.first)+1))
	g.emit(op)
	// abs, neg, copysign and reinterpret only move bits.
	bitwise := op == 0x8b || op == 0x8c || op == 0x98 || op == 0x99 || op == 0x9a || op == 0xa6 || op >= 0xbe
	if g.plainNaNs && kind <= typeF32 && !bitwise {
		g.out = g.out.call(generatedFunctions + uint32(typeF32-kind))
	}
}

func (g *generator) call() {
	g.small(typeI32)
	if g.one(2) {
		g.out = g.out.i32(g.random.Int32N(generatedFunctions+2)).op(opCallIndirect, 0, 0)
	} else {
		g.out = g.out.call(g.random.Uint32N(generatedFunctions))
	}
}

func (g *generator) block(op, result byte, inside func()) {
	g.emit(op, result)
	g.labels = append(g.labels, result == typeEmpty)
	inside()
	g.end()
}

func (g *generator) end() {
	g.labels = g.labels[:len(g.labels)-1]
	g.emit(opEnd)
}

// label picks one that takes no value. The innermost must be such a one.
func (g *generator) label() uint32 {
	if at := g.random.IntN(len(g.labels)); g.labels[len(g.labels)-1-at] {
		return uint32(at)
	}
	return 0
}

func (g *generator) statements(most int) {
	for range 1 + g.random.IntN(most) {
		if g.budget--; g.budget > 0 {
			g.statement()
		}
	}
}

func (g *generator) statement() {
	kind := pick(g, valueTypes...)
	switch choice := g.random.IntN(20); {
	case choice < 6:
		which := g.random.IntN(len(stored))
		g.address()
		g.expression(typeOfLetter[stored[which]])
		g.out = g.out.op(opFirstStore+byte(which), 0).u32(g.offset())
	case choice < 9:
		g.small(kind)
		g.out = g.out.set(g.local(kind))
	case choice == 9:
		g.expression(kind)
		g.out = g.out.setGlobal(uint32(typeI32 - kind))
	case choice == 10:
		g.address()
		g.address()
		g.out = g.out.i32(pick(g, 0, 1, TailBytes, TailBytes+1, g.random.Int32N(5000), g.random.Int32N(5000)-200))
		g.emit(pick(g, code{opPrefix, subMemoryCopy, 0, 0}, code{opPrefix, subMemoryFill, 0})...)
	case choice < 13:
		g.expression(typeI32)
		g.block(opIf, typeEmpty, func() { g.statements(3); g.leave(); g.emit(opElse); g.statements(3) })
	case choice < 16:
		g.block(pick[byte](g, opBlock, opLoop), typeEmpty, func() {
			g.statements(3)
			// A counter that falls ends most loops.
			counter := g.local(typeI32)
			g.out = g.out.get(counter).i32(2).op(opI32ShrU).tee(counter).op(opBrIf).u32(g.label())
			g.statements(2)
		})
	case choice == 16:
		g.dispatch()
	case choice == 17:
		g.call()
		g.emit(opDrop)
	default:
		g.emit(opNop)
	}
}

// leave sometimes ends a block early.
func (g *generator) leave() {
	switch g.random.IntN(20) {
	case 0:
		g.emit(opUnreachable)
	case 1, 2:
		g.expression(typeI64)
		g.out = pick(g, code{opReturn}, code{opBr}.u32(uint32(len(g.labels)-1))).appendTo(g.out)
	case 3, 4:
		g.out = g.out.op(opBr).u32(g.label())
	case 5, 6:
		g.expression(typeI32)
		g.out = g.out.op(opBrTable, 2).u32(g.label()).u32(g.label()).u32(g.label())
	}
}

func (c code) appendTo(out code) code { return out.op(c...) }

// dispatch is a function's body as Go's compiler lays it out, and near misses of that.
func (g *generator) dispatch() {
	const cases = 4
	place := g.local(typeI32)
	g.block(opLoop, typeEmpty, func() {
		loop := len(g.labels)
		for range cases {
			g.emit(opBlock, typeEmpty)
			g.labels = append(g.labels, true)
		}
		g.out = g.out.get(place).op(opBrTable, cases, 0, 1, 2, byte(g.random.IntN(cases)), byte(g.random.IntN(cases+1)))
		for range cases {
			g.end()
			g.statements(2)
			g.expression(typeI32)
			g.block(opIf, typeEmpty, func() {
				g.out = g.out.i32(g.random.Int32N(cases+2) - 1).set(pick(g, place, place, g.local(typeI32))).
					op(opBr).u32(uint32(len(g.labels) - loop))
			})
		}
	})
}
