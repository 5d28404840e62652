package meter

// A compiler may copy each of a function's variables wherever two paths meet, and give each copy its own slot in the
// frame. So a function's stack, time and compiling grow with a product, which its length says nothing of.
// See journal/breaking-modules.md.
type shape struct {
	// variables are the locals and globals that it names, and the most that one of its blocks takes as parameters.
	variables int64
	// joins has a table count once for each of its labels.
	joins int64
}

// ownVariables are those that the instrumenter and the compiler carry through any function: the fuel, the depth, and
// the memory's place and size.
const ownVariables = 4

func (s shape) copies() int64 { return (s.variables + ownVariables) * s.joins }

// joins reports whether variables may be copied here. After a call, the globals are read again.
func (in instruction) joins() bool { return in.endsRun() || in.calls() }

func shapeOf(instructions []instruction) (s shape) {
	var named [mostLocals + mostGlobals]bool
	var carried uint8
	name := func(variable uint32) {
		if !named[variable] {
			named[variable], s.variables = true, s.variables+1
		}
	}
	for _, in := range instructions {
		switch in.op {
		case opLocalGet, opLocalSet, opLocalTee:
			name(in.index)
		case opGlobalGet, opGlobalSet:
			name(mostLocals + in.index)
		case opBrTable:
			s.joins += int64(in.index)
		}
		if carried = max(carried, in.carried); in.joins() {
			s.joins++
		}
	}
	s.variables += int64(carried)
	return s
}
