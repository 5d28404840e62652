package meter

// Prices, in fuel. docs/apps/module-interface.md lists them.
const (
	pricePlain = 1
	// A store is followed by its mark, and arithmetic on floats by a check for a NaN.
	priceStore, priceFloat = 2, 4
	priceCall              = 10
	priceDivision          = 16
	// memory.copy and memory.fill cost 1 for so many bytes, beside their calls.
	bytesPerFuelBits = 3
	// A page that memory.grow adds has to be mapped, and cleared after the run.
	pricePage = 16_384
	// A function's frame costs 1 fuel for so many locals, and 1 more of Depth for so many locals and instructions.
	localsPerFuel, sizePerDepth = 4, 1024
	// So many of its copies count as one instruction there. A place of Depth then takes 16 KiB of the compiled code's
	// stack at most, and wazero has 26 KB for each.
	copiesPerSize = 2
	// A join costs 1 more fuel for so many variables.
	variablesPerFuel = 32
)

// SliceFuel is the most that a module burns between two returns to the Go runtime, which cannot preempt it.
const SliceFuel = 500_000

func (in instruction) price() int64 {
	switch op := in.op; {
	case op == opNop || op == opBlock || op == opEnd || op == opElse:
		return 0
	case in.calls():
		return priceCall
	case in.isStore():
		return priceStore
	case op >= 0x6d && op <= 0x70, op >= 0x7f && op <= 0x82, op == 0x91, op == 0x95, op == 0x9f, op == 0xa3:
		return priceDivision
	case in.nanType() != 0:
		return priceFloat
	}
	return pricePlain
}

// priceOfRun is that of the instructions up to the first that ends a run.
func (s shape) priceOfRun(instructions []instruction) (price int64) {
	for _, in := range instructions {
		if price += in.price(); in.joins() {
			price += s.variables / variablesPerFuel
		}
		if in.endsRun() {
			break
		}
	}
	return price
}
