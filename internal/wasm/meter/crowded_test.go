package meter

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// A crowd makes a module that has more values in hand than a processor has registers, which is where a compiler errs.
// It seldom traps, and every value that it computes reaches its result or its memory.
type crowd struct {
	generator
	// signatures has one for each function. A function calls only those after it.
	signatures []signature
	// The rest is for the function in hand. Its last local is the counter of its loops.
	number int
	locals map[byte][]uint32
	spent  uint32
	// Each module leans to some ranges of opcodes, some types and some numbers of locals. It may also call often, which
	// has a compiler want each argument in its own register, or branch seldom, or have shallow expressions.
	favourites, counts  []int
	kinds               []byte
	calls, plain, depth int
	// drilled is the one opcode that a module with an odd seed mostly applies, from locals to a local.
	drilled byte
}

const (
	crowdedFunctions = 4
	// crowdedBytes is the part of the memory that a crowd uses, so that its loads meet its stores.
	crowdedBytes = 512

	opI64Xor, opI64RotateLeft = 0x85, 0x89
)

func crowded(seed uint64, plainNaNs bool) []byte {
	c := &crowd{generator: generator{random: rand.New(rand.NewPCG(seed, 1)), plainNaNs: plainNaNs}}
	for range 1 + c.random.IntN(6) {
		c.favourites = append(c.favourites, c.random.IntN(len(numerics)))
		c.counts = append(c.counts, pick(&c.generator, 1, 2, 3, 7, 12, 18, 30))
		c.kinds = append(c.kinds, pick(&c.generator, valueTypes...))
	}
	c.calls, c.plain = pick(&c.generator, 3, 5, 20), pick(&c.generator, 24, 24, 200)
	c.depth = 1 + c.random.IntN(3)
	if seed%2 == 1 {
		c.drill(int(seed / 2))
	}
	c.signatures = []signature{{results: []byte{typeI64}}}
	for range crowdedFunctions - 1 {
		s := signature{results: []byte{c.kind()}}
		for range pick(&c.generator, 1, 2, 3, 4, 9, 30) {
			s.parameters = append(s.parameters, c.kind())
		}
		c.signatures = append(c.signatures, s)
	}
	const count = crowdedFunctions + 2
	types, functions, bodies, elements := code{count}, code{count}, code{count}, code{1, 0}.i32(0).op(opEnd, count)
	for c.number = range c.signatures {
		bodies = bodies.sized(c.function())
	}
	for i, s := range append(c.signatures, unary(typeF32), unary(typeF64)) {
		types = types.op(typeFunc).sized(s.parameters).sized(s.results)
		functions, elements = functions.op(byte(i)), elements.op(byte(i))
	}
	globals, data := code{4}, []byte(nil)
	for _, kind := range valueTypes {
		c.out = nil
		c.constant(kind)
		globals = globals.op(kind, 1).op(c.out...).op(opEnd)
	}
	for edges := pick(&c.generator, 2, 6); len(data) < crowdedBytes; {
		word := c.random.Uint64()
		if c.one(edges) {
			word = pick[uint64](&c.generator, 0, 0, 0, 1, 1<<31, 1<<63, math.MaxUint64, 0x7ff8<<48|0x7fc00001)
		}
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return code(header).op(sectionType).sized(types).op(sectionFunction).sized(functions).
		op(sectionTable).sized(code{1, typeFuncref, 0, count}).op(sectionMemory).sized(code{1, 1, 1, 1}).
		op(sectionGlobal).sized(globals).op(sectionExport).sized(code{1}.sized([]byte("main")).op(0, 0)).
		op(sectionElement).sized(elements).op(sectionCode).sized(bodies.op(plainNaNFunctions()...)).
		op(sectionData).sized(code{1, 0}.i32(0).op(opEnd).sized(data))
}

// drill takes each numeric instruction in turn, and then a select of each type.
func (c *crowd) drill(turn int) {
	const count = opLastNumeric + 1 - opFirstNumeric
	turn %= count + len(valueTypes)
	if c.drilled = opFirstNumeric + byte(turn); turn >= count {
		c.drilled, c.kinds = opSelect, valueTypes[turn-count:][:1]
	} else {
		c.kinds = typesOf(c.drilled)
	}
}

// typesOf has those of a numeric instruction's operands, and then that of its result.
func typesOf(op byte) (kinds []byte) {
	for _, found := range numerics {
		if op >= found.first && op <= found.last {
			for _, letter := range []byte(found.types) {
				kinds = append(kinds, typeOfLetter[letter])
			}
		}
	}
	return kinds
}

func (c *crowd) drillOnce() {
	result := c.kinds[len(c.kinds)-1]
	if c.drilled == opSelect {
		c.out = c.out.get(c.local(result)).get(c.local(result)).get(c.local(typeI32)).i32(1).op(opI32And, opSelect)
	} else {
		for _, kind := range c.kinds[:len(c.kinds)-1] {
			c.out = c.out.get(c.local(kind))
		}
		c.apply(c.drilled)
	}
	c.out = c.out.set(c.local(result))
}

func unary(kind byte) signature { return signature{[]byte{kind}, []byte{kind}} }

func (c *crowd) kind() byte { return pick(&c.generator, c.kinds...) }

func (c *crowd) local(kind byte) uint32 { return pick(&c.generator, c.locals[kind]...) }

func (c *crowd) function() code {
	s := c.signatures[c.number]
	c.out, c.locals, c.labels, c.spent = code{5}, map[byte][]uint32{}, nil, 0
	declare := func(kind byte) { c.locals[kind], c.spent = append(c.locals[kind], c.spent), c.spent+1 }
	for _, kind := range s.parameters {
		declare(kind)
	}
	for _, kind := range valueTypes {
		count := pick(&c.generator, c.counts...)
		if c.drilled != 0 {
			count = pick(&c.generator, 2, 4, 14, 32)
		}
		c.out = c.out.u32(uint32(count)).op(kind)
		for range count {
			declare(kind)
		}
	}
	c.out = c.out.op(1, typeI32)
	if next := c.number + 1; next < crowdedFunctions { // Every function runs, and leaves its result for the last lines.
		c.out = c.out.i32(0)
		c.call(next)
		c.out = c.out.op(asI64[c.signatures[next].results[0]]...).op(0x37, 0).u32(crowdedBytes + 8*uint32(c.number))
	}
	for _, kind := range valueTypes {
		for _, local := range c.locals[kind] {
			if int(local) >= len(s.parameters) {
				c.first(kind)
				c.out = c.out.set(local)
			}
		}
	}
	if c.budget = pick(&c.generator, 30, 100, 300); c.drilled != 0 {
		c.budget = 1 + c.random.IntN(30)
	}
	for c.budget > 0 {
		c.statement()
	}
	// The order of the last uses decides which values the compiler moves out of its registers.
	c.out = c.out.op(opI32Const, 0).op(0x29, 0).u32(crowdedBytes + 8*uint32(c.number))
	for _, local := range c.random.Perm(int(c.spent)) {
		for _, kind := range valueTypes {
			for _, own := range c.locals[kind] {
				if int(own) == local {
					c.out = c.out.i64(7).op(opI64RotateLeft).get(own).op(asI64[kind]...).op(opI64Xor)
				}
			}
		}
	}
	c.emit(fromI64[s.results[0]]...)
	return c.out.op(opEnd)
}

var (
	asI64   = map[byte]code{typeI32: {opI64ExtendU}, typeF32: {0xbc, opI64ExtendU}, typeF64: {0xbd}}
	fromI64 = map[byte]code{typeI32: {0xa7}, typeF32: {0xa7, 0xbe}, typeF64: {0xbf}}
)

// first is a value that the compiler cannot know.
func (c *crowd) first(kind byte) {
	c.out = c.out.i32(c.random.Int32N(crowdedBytes) &^ 7)
	if kind >= typeI64 || c.one(4) {
		c.emit(opFirstLoad+typeI32-kind, 0, 0)
		return
	}
	const f32ConvertS, f64ConvertS = 0xb2, 0xb7
	c.emit(opI32Load16S, 0, 0, map[byte]byte{typeF32: f32ConvertS, typeF64: f64ConvertS}[kind])
}

// immediate favours the numbers that an instruction can hold, and their neighbours.
func (c *crowd) immediate(kind byte) {
	bit := int64(1) << c.random.IntN(64)
	value := pick(&c.generator, bit, bit-1, -bit, bit+1, c.random.Int64N(70), -c.random.Int64N(5000),
		c.random.Int64N(4096)<<12, (bit-1)<<c.random.IntN(64), 0x0101010101010101*c.random.Int64N(256))
	switch {
	case c.one(3):
		c.constant(kind)
	case kind == typeI32:
		c.out = c.out.i32(int32(value))
	case kind == typeI64:
		c.out = c.out.i64(value)
	case kind == typeF32:
		c.out = binary.LittleEndian.AppendUint32(c.out.op(opF32Const), math.Float32bits(float32(value)/2))
	default:
		c.out = binary.LittleEndian.AppendUint64(c.out.op(opF64Const), math.Float64bits(float64(value)/2))
	}
}

// access writes an address, and returns the offset that goes with it.
func (c *crowd) access() uint32 {
	if c.one(4) {
		c.out = c.out.i32(c.random.Int32N(crowdedBytes))
	} else {
		c.expression(typeI32, 1)
		if c.out = c.out.i32(crowdedBytes/2 - 1).op(opI32And); c.one(3) {
			c.out = c.out.i32(c.random.Int32N(64)).op(opI32Add)
		}
	}
	return pick(&c.generator, 0, 0, 1, 8, 255, c.random.Uint32N(40_000))
}

func (c *crowd) expression(kind byte, depth int) {
	c.budget--
	switch choice := c.random.IntN(40); {
	case choice < 4:
		c.immediate(kind)
	case depth == 0 || choice < 10:
		c.out = c.out.get(c.local(kind))
	case choice == 10:
		c.out = c.out.global(uint32(typeI32 - kind))
	case choice == 11:
		c.expression(kind, depth-1)
		c.out = c.out.tee(c.local(kind))
	case choice < 16:
		c.expression(kind, depth-1)
		c.expression(kind, depth-1)
		c.condition(depth - 1)
		c.emit(opSelect)
	case choice < 19:
		which := c.random.IntN(len(loaded))
		for typeOfLetter[loaded[which]] != kind {
			which = c.random.IntN(len(loaded))
		}
		offset := c.access()
		c.out = c.out.op(opFirstLoad+byte(which), 0).u32(offset)
	case choice == 19:
		c.condition(depth - 1)
		c.block(opIf, kind, func() { c.expression(kind, depth-1); c.emit(opElse); c.expression(kind, depth-1) })
	case choice == 20:
		c.block(opBlock, kind, func() {
			c.expression(kind, depth-1)
			c.condition(depth - 1)
			c.emit(opBrIf, 0, opDrop)
			c.expression(kind, depth-1)
		})
	case choice == 21: // What is on the stack outlasts a statement, which may write where it was read.
		c.expression(kind, depth-1)
		c.plainStatement(0)
	case choice == 22 && kind >= typeI64:
		sub := byte(c.random.IntN(4))
		c.expression(typeF32-sub/2, depth-1)
		c.emit(opPrefix, sub+4*(typeI32-kind))
	default:
		c.numeric(kind, depth-1, func(string) bool { return true })
	}
}

// condition is mostly a comparison, which a compiler joins with its use.
func (c *crowd) condition(depth int) {
	switch c.random.IntN(6) {
	case 0:
		c.expression(typeI32, depth)
	case 1:
		c.expression(typeI32, depth)
		c.out = c.out.i32(1 << c.random.IntN(31)).op(opI32And)
	case 2:
		kind := pick[byte](&c.generator, typeI32, typeI64)
		zero, zeroFirst := code{opI32Const + typeI32 - kind, 0}, c.one(2)
		if zeroFirst {
			c.emit(zero...)
		}
		c.expression(kind, depth)
		c.expression(kind, 0)
		if c.emit(opI32And + (typeI32-kind)*(opI64Sub-opI32Sub)); !zeroFirst {
			c.emit(zero...)
		}
		c.emit(0x46 + (typeI32-kind)*(opI64Ne-opI32Ne) + byte(c.random.IntN(10)))
	default:
		c.numeric(typeI32, depth, func(types string) bool { return len(types) == 3 })
	}
}

func (c *crowd) numeric(kind byte, depth int, fits func(types string) bool) {
	found := numerics[pick(&c.generator, c.favourites...)]
	for typeOfLetter[found.types[len(found.types)-1]] != kind || !fits(found.types) ||
		c.random.IntN(8) > int(found.last-found.first)+2 {
		found = pick(&c.generator, numerics...)
	}
	op := found.first + byte(c.random.IntN(int(found.last-found.first)+1))
	for i := range len(found.types) - 1 {
		c.expression(typeOfLetter[found.types[i]], depth)
	}
	c.apply(op)
}

// apply writes a numeric instruction whose operands are on the stack.
func (c *crowd) apply(op byte) {
	kinds := typesOf(op)
	if !c.one(400) {
		c.tame(op, kinds[0])
	}
	c.emit(op)
	if c.plainNaNs && (instruction{op: op}).nanType() != 0 {
		c.out = c.out.call(crowdedFunctions + uint32(typeF32-kinds[len(kinds)-1]))
	}
}

// tame changes the last operand of an instruction that could trap.
func (c *crowd) tame(op, kind byte) {
	switch {
	case op >= 0x6d && op <= opI32RemU:
		c.out = c.out.i32(1 << c.random.IntN(8)).op(opI32Or)
	case op >= 0x7f && op <= opI64RemU:
		c.out = c.out.i64(1 << c.random.IntN(8)).op(opI64Or)
	case op >= 0xa8 && op <= 0xab || op >= 0xae && op <= 0xb1:
		// It goes to an integer of a size that fits, and back.
		const i64ShrU = 0x88
		spare := map[bool]int64{true: 34, false: 2}[op <= 0xab] - int64(op&1)
		c.out = c.out.op(asI64[kind]...).i64(spare).
			op(i64ShrU, map[byte]byte{typeF32: opF32ConvertU, typeF64: opF64ConvertU}[kind])
	}
}

func (c *crowd) plainStatement(depth int) {
	kind := c.kind()
	switch choice := c.random.IntN(20); {
	case c.one(c.calls) && c.number+1 < crowdedFunctions:
		callee := max(c.number+1, crowdedFunctions-1-c.random.IntN(8)/7)
		c.call(callee)
		c.out = c.out.set(c.local(c.signatures[callee].results[0]))
	case c.drilled != 0 && !c.one(8):
		c.drillOnce()
	case choice < 4:
		which, offset := c.random.IntN(len(stored)), c.access()
		c.expression(typeOfLetter[stored[which]], depth)
		c.out = c.out.op(opFirstStore+byte(which), 0).u32(offset)
	case choice == 4:
		c.expression(kind, depth)
		c.out = c.out.setGlobal(uint32(typeI32 - kind))
	case choice == 5:
		c.access()
		c.access()
		c.access()
		c.emit(pick(&c.generator, code{opPrefix, subMemoryCopy, 0, 0}, code{opPrefix, subMemoryFill, 0})...)
	case choice < 9: // Where paths meet, values that have changed places must be moved at once.
		first, second := c.local(kind), c.local(kind)
		c.out = c.out.get(first).get(second).set(first).set(second)
	default:
		c.expression(kind, depth)
		c.out = c.out.set(c.local(kind))
	}
}

func (c *crowd) call(callee int) {
	for _, kind := range c.signatures[callee].parameters {
		c.expression(kind, 0)
	}
	if c.one(2) {
		c.out = c.out.i32(int32(callee)).op(opCallIndirect, byte(callee), 0)
	} else {
		c.out = c.out.call(uint32(callee))
	}
}

func (c *crowd) statement() {
	some := func() {
		for range 1 + c.random.IntN(4) {
			c.statement()
		}
	}
	c.budget--
	switch choice := c.random.IntN(c.plain); {
	case c.budget < 0 || choice > 5:
		c.plainStatement(1 + c.random.IntN(c.depth))
	case choice < 2:
		c.condition(1)
		c.block(opIf, typeEmpty, func() { some(); c.emit(opElse); some() })
	case choice == 2:
		c.block(opBlock, typeEmpty, func() { some(); c.condition(1); c.emit(opBrIf, 0); some() })
	case choice == 3:
		c.emit(opBlock, typeEmpty, opBlock, typeEmpty, opBlock, typeEmpty)
		c.expression(typeI32, 1)
		c.out = c.out.i32(3).op(opI32And, opBrTable, 3, 0, 1, 2, byte(c.random.IntN(3)), opEnd)
		some()
		c.emit(opEnd)
		some()
		c.emit(opEnd)
	default:
		c.block(opLoop, typeEmpty, func() {
			some()
			c.out = c.out.get(c.spent).i32(1).op(opI32Add).tee(c.spent).i32(3).op(opI32And).
				get(c.spent).i32(24).op(opI32LtS, opI32Mul, opBrIf, 0)
		})
	}
}
