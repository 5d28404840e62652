package meter

// Go compiles each function to one loop around a br_table, and each jump to "set a local, and go round again". That is
// an indirect branch and a check of the fuel for every if. A dispatch turns those that lead forward into plain
// branches, which do the same.
type dispatch struct {
	// loop is the depth of its label, and blocks counts those that open between it and the table.
	loop, blocks int
	local        uint32
	// labels are the table's, with its default last.
	labels []uint32
	// open is the depth of the deepest of these labels that has not ended.
	open int
}

// thread rewrites a function's branches in place.
func thread(instructions []instruction) {
	var d dispatch
	depth := 0
	for i := range instructions {
		switch in := &instructions[i]; in.op {
		case opBlock, opIf:
			depth++
		case opLoop:
			if depth++; d.labels == nil {
				d = dispatchAt(instructions[i:], depth)
			}
		case opEnd:
			depth--
			if d.open = min(d.open, depth); d.open < d.loop {
				d = dispatch{}
			}
		case opBr:
			if d.labels != nil && depth-int(in.index) == d.loop {
				d.shorten(instructions[i-2], instructions[i-1], in, depth)
			}
		}
	}
}

// dispatchAt returns the zero dispatch unless a loop begins with nothing but blocks, a local and a table.
func dispatchAt(from []instruction, depth int) dispatch {
	plain := func(in instruction, op byte) bool { return in.op == op && in.raw[1] == typeEmpty }
	blocks := 0
	for plain(from[1+blocks], opBlock) {
		blocks++
	}
	if rest := from[1+blocks:]; !plain(from[0], opLoop) || rest[0].op != opLocalGet || rest[1].op != opBrTable {
		return dispatch{}
	}
	d := dispatch{loop: depth, blocks: blocks, local: from[1+blocks].index, open: depth + blocks}
	table := reader{from[2+blocks].raw[1:], new(error)}
	for range table.u32() + 1 {
		d.labels = append(d.labels, table.u32())
	}
	return d
}

// shorten is for a branch to the loop, and the two instructions before it.
func (d *dispatch) shorten(constant, set instruction, branch *instruction, depth int) {
	if constant.op != opI32Const || set.op != opLocalSet || set.index != d.local {
		return
	}
	label := int(d.labels[min(constant.index, uint32(len(d.labels)-1))])
	if target := d.loop + d.blocks - label; target > d.loop && target <= d.open {
		branch.index = uint32(depth - target)
	}
}
