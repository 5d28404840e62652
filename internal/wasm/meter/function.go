package meter

import "slices"

// The locals that each function gets after its own.
const (
	// localFuel stands in for the global between calls, so that a run of instructions is paid for in a register.
	localFuel = iota
	localI64
	localAddress
	localI32
	localF32
	localF64
	// localDividend is only in a function with detours.
	localDividend
)

var ownLocals = []byte{2, typeI64, 2, typeI32, 1, typeF32, 1, typeF64, 1, typeI64}

// storedIn has the local for the value of each kind of store.
var storedIn = [...]uint32{localI32, localI64, localF32, localF64, localI32, localI32, localI64, localI64, localI64}

// A writer rewrites one function at a time, and keeps its buffers for the next.
type writer struct {
	*module
	instructions []instruction
	out          code
	// first is the index of the first of ownLocals.
	first uint32
	shape shape
}

// function returns a rewritten body, which is valid until the next.
func (m *module) function(r *reader, s signature) code {
	w := &m.writer
	groups, locals, own := r.upTo(mostLocals, "groups of locals"), slices.Clone(s.parameters), ownLocals
	if m.unmended {
		own = own[:len(own)-2]
	}
	w.module, w.out = m, w.out[:0].u32(groups+uint32(len(own)/2))
	for range groups {
		count, kind := r.upTo(mostLocals-uint32(len(locals)), "more locals"), r.valueType()
		locals, w.out = append(locals, slices.Repeat([]byte{kind}, int(count))...), w.out.u32(count).op(kind)
	}
	w.first, w.instructions = uint32(len(locals)), m.decode(r, len(locals), w.instructions[:0])
	if *r.err != nil {
		return w.out
	}
	if w.shape = shapeOf(w.instructions); w.shape.copies() > mostCopies {
		r.fail("it has %d variables at %d branches and calls, and the limit on their product is %d",
			w.shape.variables, w.shape.joins, mostCopies)
	} else {
		m.copies += w.shape.copies()
		m.typeSelects(w.instructions, locals)
		thread(w.instructions)
		w.out = w.out.op(own...)
		w.body(s)
	}
	return w.out
}

func (w *writer) body(s signature) {
	fuel, depth := w.first+localFuel, w.own(globalDepth)
	frame := 1 + (int64(w.first)+int64(len(w.instructions))+w.shape.copies()/copiesPerSize)/sizePerDepth
	// Only calls and loops can repeat anything, so a small function that has neither needs no check.
	checked := frame > 1 || slices.ContainsFunc(w.instructions, instruction.calls)

	w.out = w.out.global(w.own(globalFuel)).i64(int64(w.first/localsPerFuel) + w.shape.priceOfRun(w.instructions)).
		op(opI64Sub).set(fuel)
	if checked {
		w.out = w.out.global(depth).i64(frame).op(opI64Sub).tee(w.first + localI64).setGlobal(depth).
			get(w.first + localI64).get(fuel).op(opI64Or)
		w.refuelIfNegative()
	}
	// The guest's last end closes this block, so that every way out passes the code after it.
	w.out = w.out.op(opBlock, append(slices.Clip(s.results), typeEmpty)[0])
	for i, in := range w.instructions {
		w.instruction(in)
		if !in.endsRun() {
			continue
		}
		if price := w.shape.priceOfRun(w.instructions[i+1:]); price > 0 {
			w.out = w.out.get(fuel).i64(price).op(opI64Sub).set(fuel)
		}
		if in.op == opLoop {
			w.out = w.out.get(fuel)
			w.refuelIfNegative()
		}
	}
	if checked {
		w.out = w.out.global(depth).i64(frame).op(opI64Add).setGlobal(depth)
	}
	w.out = w.out.get(fuel).setGlobal(w.own(globalFuel)).op(opEnd)
}

func (w *writer) refuelIfNegative() {
	fuel := w.first + localFuel
	w.out = w.out.ifNegative().get(fuel).call(w.helper(helperRefuel)).set(fuel).op(opEnd)
}

func (w *writer) instruction(in instruction) {
	switch {
	case !w.unmended && w.detour(in):
	case in.calls():
		w.call(in)
	case in.isLoad():
		w.out = w.out.access(in)
	case in.isStore():
		w.store(in)
	case in.op == opReturn || in.op == opBr:
		w.out = w.out.op(opBr).u32(in.index)
	case in.op == opMemorySize:
		w.out = w.out.global(w.own(globalPages))
	case in.nanType() == typeF32:
		result := w.first + localF32
		w.out = w.out.op(in.op).tee(result).op(opF32Const, 0, 0, 0xc0, 0x7f).
			get(result).get(result).op(opF32Eq, opSelect)
	case in.nanType() == typeF64:
		result := w.first + localF64
		w.out = w.out.op(in.op).tee(result).op(opF64Const, 0, 0, 0, 0, 0, 0, 0xf8, 0x7f).
			get(result).get(result).op(opF64Eq, opSelect)
	default:
		w.out = w.out.op(in.raw...)
	}
}

func (w *writer) call(in instruction) {
	w.out = w.out.get(w.first + localFuel).setGlobal(w.own(globalFuel))
	switch {
	case in.op == opCall:
		w.out = w.out.op(in.raw...)
	case in.op == opCallIndirect:
		w.out = w.out.op(in.op).u32(in.index).op(0)
	case in.op == opMemoryGrow:
		w.out = w.out.call(w.helper(helperGrow))
	case in.index == subMemoryCopy:
		w.out = w.out.call(w.helper(helperCopy))
	default:
		w.out = w.out.call(w.helper(helperFill))
	}
	w.out = w.out.global(w.own(globalFuel)).set(w.first + localFuel)
}

func (c code) access(in instruction) code { return c.op(in.op).u32(in.index).u32(in.offset + Shift) }

// store marks afterwards, when the address is known to lie in the memory.
func (w *writer) store(in instruction) {
	const widest = 8
	address, value := w.first+localAddress, w.first+storedIn[in.op-opFirstStore]
	if w.out = w.out.set(value).tee(address).get(value).access(in).get(address); in.offset+widest > TailBytes {
		w.out = w.out.i32(int32(in.offset)).op(opI32Add)
	}
	w.out = w.out.mark()
}
