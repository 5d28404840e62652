package meter

// The functions that follow the guest's. Adding them at the end, with no import, moves no index.
const (
	helperRefuel = iota
	helperGrow
	helperCopy
	helperFill
)

var helperTypes = [...]signature{
	helperRefuel: {[]byte{typeI64}, []byte{typeI64}},
	helperGrow:   {[]byte{typeI32}, []byte{typeI32}},
	helperCopy:   {parameters: []byte{typeI32, typeI32, typeI32}},
	helperFill:   {parameters: []byte{typeI32, typeI32, typeI32}},
}

func (m *module) helper(which int) uint32 { return uint32(len(m.functions) + which) }

func (m *module) helpers() []code {
	return []code{m.refuel(), m.grow(), m.bulk(subMemoryCopy), m.bulk(subMemoryFill)}
}

// noLocals begins a body.
func noLocals() code { return code{0} }

// refuel takes what is left of a slice, and returns the next one. It traps if the fuel or the stack has run out.
func (m *module) refuel() code {
	const left = 0
	fuel, reserve := m.own(globalFuel), m.own(globalReserve)
	return noLocals().get(left).setGlobal(fuel).
		get(left).global(reserve).op(opI64Add).tee(left).global(m.own(globalDepth)).op(opI64Or).
		ifNegative().op(opUnreachable, opEnd).
		get(left).i64(SliceFuel).get(left).i64(SliceFuel).op(opI64LtS, opSelect).setGlobal(fuel).
		get(left).global(fuel).op(opI64Sub).setGlobal(reserve).
		// Compiled code leaves to Go for any memory.grow, and there the scheduler and the collector can stop it.
		i32(0).op(opMemoryGrow, 0, opDrop).
		global(fuel).op(opEnd)
}

func (m *module) grow() code {
	const more = 0
	fuel, pages := m.own(globalFuel), m.own(globalPages)
	return noLocals().get(more).global(m.own(globalPageLimit)).global(pages).op(opI32Sub, opI32GtU, opIf, typeEmpty).
		i32(1).setGlobal(m.own(globalStarved)).i32(-1).op(opReturn, opEnd).
		global(fuel).get(more).op(opI64ExtendU).i64(pricePage).op(opI64Mul, opI64Sub).setGlobal(fuel).
		global(pages).global(pages).get(more).op(opI32Add).setGlobal(pages).op(opEnd)
}

// bulk is memory.copy, or memory.fill with its value in the place of the source.
func (m *module) bulk(sub byte) code {
	const to, from, size = 0, 1, 2
	fuel := m.own(globalFuel)
	// An address with its top bit set is outside any memory, and could wrap around once it is shifted.
	c := noLocals().get(to).get(size).op(opI32Or)
	if sub == subMemoryCopy {
		c = c.get(from).op(opI32Or)
	}
	c = c.i32(0).op(opI32LtS, opIf, typeEmpty, opUnreachable, opEnd).
		global(fuel).get(size).i32(bytesPerFuelBits).op(opI32ShrU, opI64ExtendU, opI64Sub).setGlobal(fuel).
		global(fuel).ifNegative().global(fuel).call(m.helper(helperRefuel)).op(opDrop, opEnd).
		get(to).i32(Shift).op(opI32Add).get(from)
	if sub == subMemoryCopy {
		c = c.i32(Shift).op(opI32Add).get(size).op(opPrefix, sub, 0, 0)
	} else {
		c = c.get(size).op(opPrefix, sub, 0)
	}
	return c.get(size).i32(TailBytes).op(opI32GtU, opIf, typeEmpty).
		get(to).card().i32(1).get(to).get(size).op(opI32Add).card().get(to).card().op(opI32Sub).i32(1).op(opI32Add).
		op(opPrefix, subMemoryFill, 0, opElse).get(to).mark().op(opEnd, opEnd)
}
