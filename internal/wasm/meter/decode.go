package meter

import "math"

// An instruction is one of the guest's.
type instruction struct {
	op byte
	// raw is all of its bytes.
	raw []byte
	// index is its first immediate, and offset is that of a load or store.
	index, offset uint32
	// carried counts the parameters of a block, loop or if.
	carried uint8
}

func (in instruction) isLoad() bool  { return in.op >= opFirstLoad && in.op < opFirstStore }
func (in instruction) isStore() bool { return in.op >= opFirstStore && in.op <= opLastStore }
func (in instruction) isBulk() bool  { return in.op == opPrefix && in.index > subLastTruncation }

// calls reports whether the rewritten instruction is a call.
func (in instruction) calls() bool {
	return in.op == opCall || in.op == opCallIndirect || in.op == opMemoryGrow || in.isBulk()
}

// endsRun reports whether the next instruction can run without this one, or this one without the next.
func (in instruction) endsRun() bool {
	return in.op == opUnreachable || in.op >= opLoop && in.op <= opReturn
}

// nanType is the type of a result that may be a NaN whose bits the processor chooses, or zero.
func (in instruction) nanType() byte {
	switch op := in.op; {
	case op >= 0x8d && op <= 0x97, op == 0xb6:
		return typeF32
	case op >= 0x9b && op <= 0xa5, op == 0xbb:
		return typeF64
	}
	return 0
}

// decode reads a function's instructions, up to the end that closes it.
func (m *module) decode(r *reader, locals int, into []instruction) []instruction {
	for labels := 1; labels > 0 && *r.err == nil; {
		from := r.rest
		in := instruction{op: r.byte()}
		switch op := in.op; {
		case op >= opFirstNumeric && op <= opLastNumeric:
		case op >= opLocalGet && op <= opLocalTee:
			in.index = r.index(locals, "local")
		case in.isLoad() || in.isStore():
			if in.index, in.offset = r.upTo(3, "as an alignment"), r.u32(); in.offset > math.MaxInt32 {
				r.fail("an offset is beyond any memory")
			}
		case op == opI32Const:
			in.index = uint32(r.signed(32))
		case op == opI64Const:
			r.signed(64)
		case op == opF32Const:
			r.take(4)
		case op == opF64Const:
			r.take(8)
		case op == opGlobalGet || op == opGlobalSet:
			in.index = r.index(len(m.globals), "global")
		case op == opBlock || op == opLoop || op == opIf:
			in.carried = uint8(len(m.readBlockType(r).parameters))
			if labels++; labels > mostNesting {
				r.fail("its blocks are nested over %d deep", mostNesting)
			}
		case op == opEnd:
			labels--
		case op == opBr || op == opBrIf:
			in.index = r.index(labels, "label")
		case op == opBrTable:
			in.index = r.upTo(uint32(len(r.rest)), "labels in a table")
			for range in.index + 1 {
				r.index(labels, "label")
			}
		case op == opReturn:
			in.index = uint32(labels - 1)
		case op == opCall:
			in.index = r.index(len(m.functions), "function")
		case op == opCallIndirect:
			in.index = r.index(len(m.types), "type")
			r.index(1, "table")
		case op == opMemorySize || op == opMemoryGrow:
			r.index(1, "memory")
		case op == opPrefix:
			in.index = readPrefixed(r)
		case op != opUnreachable && op != opNop && op != opElse && op != opDrop && op != opSelect:
			r.fail("the instruction %#x is not supported", op)
		}
		in.raw = from[:len(from)-len(r.rest)]
		into = append(into, in)
	}
	if r.more() {
		r.fail("it goes on after its end")
	}
	return into
}

func (m *module) readBlockType(r *reader) (s signature) {
	switch {
	case len(r.rest) > 0 && r.rest[0] == typeEmpty:
		r.byte()
	case len(r.rest) > 0 && r.rest[0]&0xc0 == typeEmpty:
		s.results = []byte{r.valueType()}
	default:
		if kind := r.signed(33); kind < 0 || kind >= int64(len(m.types)) {
			r.fail("there is no type %d", kind)
		} else {
			s = m.types[kind]
		}
	}
	return s
}

func readPrefixed(r *reader) uint32 {
	sub := r.u32()
	switch {
	case sub == subMemoryCopy:
		r.index(1, "memory")
		r.index(1, "memory")
	case sub == subMemoryFill:
		r.index(1, "memory")
	case sub > subLastTruncation:
		r.fail("the instruction 0xfc %d is not supported", sub)
	}
	return sub
}
