package meter

import "slices"

// operands follows the types on a function's stack, since a select does not name its own. It checks nothing. A type
// that it cannot tell is zero, which in a valid function happens only in code that cannot be reached.
type operands struct {
	types  []byte
	blocks []openBlock
}

type openBlock struct {
	signature
	// floor is the height of the stack below the block's own operands.
	floor int
}

func (o *operands) innermost() openBlock { return o.blocks[len(o.blocks)-1] }

func (o *operands) push(types ...byte) { o.types = append(o.types, types...) }

func (o *operands) drop(count int) { o.types = o.types[:max(len(o.types)-count, o.innermost().floor)] }

func (o *operands) pop() (kind byte) {
	if len(o.types) > o.innermost().floor {
		kind = o.types[len(o.types)-1]
	}
	o.drop(1)
	return kind
}

func (o *operands) apply(s signature) {
	o.drop(len(s.parameters))
	o.push(s.results...)
}

func (o *operands) open(s signature) {
	o.drop(len(s.parameters))
	o.blocks = append(o.blocks, openBlock{s, len(o.types)})
	o.push(s.parameters...)
}

func (o *operands) empty() { o.drop(len(o.types)) }

// typeSelects gives each select of a decoded function its operands' type as its index.
func (m *module) typeSelects(instructions []instruction, locals []byte) {
	o := operands{blocks: []openBlock{{}}}
	for i := range instructions {
		switch in := &instructions[i]; in.op {
		case opSelect:
			o.drop(1)
			second, first := o.pop(), o.pop()
			in.index = uint32(max(first, second))
			o.push(byte(in.index))
		case opIf:
			o.drop(1)
			fallthrough
		case opBlock, opLoop:
			o.open(m.readBlockType(&reader{in.raw[1:], new(error)}))
		case opElse:
			o.empty()
			o.push(o.innermost().parameters...)
		case opEnd:
			o.empty()
			o.push(o.innermost().results...)
			o.blocks = o.blocks[:len(o.blocks)-1]
		case opUnreachable, opBr, opBrTable, opReturn:
			o.empty()
		case opCall:
			o.apply(m.types[m.functions[in.index]])
		case opCallIndirect:
			o.drop(1)
			o.apply(m.types[in.index])
		case opLocalGet:
			o.push(locals[in.index])
		case opLocalTee:
			o.drop(1)
			o.push(locals[in.index])
		case opGlobalGet:
			o.push(m.globals[in.index])
		default:
			takes, gives := in.effect()
			if o.drop(takes); gives != 0 {
				o.push(gives)
			}
		}
	}
}

// An effect is that of all opcodes up to its last, from the one before.
type effect struct{ last, takes, gives byte }

var effects = []effect{
	{opNop, 0, 0}, {opGlobalSet, 1, 0}, // br_if, drop and the two sets
	{0x28, 1, typeI32}, {0x29, 1, typeI64}, {0x2a, 1, typeF32}, {0x2b, 1, typeF64}, // loads
	{0x2f, 1, typeI32}, {0x35, 1, typeI64},
	{opLastStore, 2, 0}, {opMemorySize, 0, typeI32}, {opMemoryGrow, 1, typeI32},
	{opI32Const, 0, typeI32}, {opI64Const, 0, typeI64}, {opF32Const, 0, typeF32}, {opF64Const, 0, typeF64},
	{0x45, 1, typeI32}, {0x4f, 2, typeI32}, {0x50, 1, typeI32}, {0x66, 2, typeI32}, // comparisons
	{0x69, 1, typeI32}, {0x78, 2, typeI32}, {0x7b, 1, typeI64}, {0x8a, 2, typeI64}, // arithmetic
	{0x91, 1, typeF32}, {0x98, 2, typeF32}, {0x9f, 1, typeF64}, {0xa6, 2, typeF64},
	{0xab, 1, typeI32}, {0xb1, 1, typeI64}, {0xb6, 1, typeF32}, {0xbb, 1, typeF64}, // conversions
	{0xbc, 1, typeI32}, {0xbd, 1, typeI64}, {0xbe, 1, typeF32}, {0xbf, 1, typeF64},
	{0xc1, 1, typeI32}, {opLastNumeric, 1, typeI64},
}

// effect is for an instruction whose opcode alone says how many operands it takes, and which type it gives, if any.
func (in instruction) effect() (takes int, gives byte) {
	switch {
	case in.isBulk():
		return 3, 0
	case in.op == opPrefix:
		return 1, typeI32 - byte(in.index/4)
	}
	at, _ := slices.BinarySearchFunc(effects, in.op, func(e effect, op byte) int { return int(e.last) - int(op) })
	return int(effects[at].takes), effects[at].gives
}
