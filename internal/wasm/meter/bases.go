package meter

import "slices"

// bases follows addresses from locals to stores, so that one mark serves all the stores near one address.
type bases struct {
	// stack has the top operands. Each is the local whose value it is, or whose low half it is, or else unknown.
	stack []uint32
	// marked has locals whose values have had their marks, on every path to here.
	marked []uint32
}

const (
	unknown = ^uint32(0)
	// mostFollowed keeps the work for each instruction constant.
	mostFollowed = 16
)

func (b *bases) forget() { b.stack, b.marked = b.stack[:0], b.marked[:0] }

// markedBefore reports whether the address of the next store has its mark, which it will have afterwards.
func (b *bases) markedBefore() bool {
	if len(b.stack) < 2 || b.stack[len(b.stack)-2] == unknown {
		return false
	}
	local := b.stack[len(b.stack)-2]
	found := slices.Contains(b.marked, local)
	if !found && len(b.marked) < mostFollowed {
		b.marked = append(b.marked, local)
	}
	return found
}

func (b *bases) follow(in instruction) {
	switch op := in.op; {
	case op == opLoop || op == opElse || op == opEnd: // Other paths join here.
		b.forget()
	case op == opLocalGet:
		b.replace(0, in.index)
	case op == opLocalSet || op == opLocalTee:
		b.pop(1)
		b.marked = slices.DeleteFunc(b.marked, func(local uint32) bool { return local == in.index })
		for i, local := range b.stack {
			if local == in.index {
				b.stack[i] = unknown
			}
		}
		if op == opLocalTee {
			b.replace(0, in.index)
		}
	case op == opI32WrapI64:
	case op == opGlobalGet || op >= opI32Const && op <= opF64Const:
		b.replace(0, unknown)
	case in.isStore():
		b.pop(2)
	case in.isBinary():
		b.replace(2, unknown)
	case in.isLoad() || op >= opFirstNumeric && op <= opLastNumeric:
		b.replace(1, unknown)
	default:
		b.stack = b.stack[:0]
	}
}

func (b *bases) pop(count int) { b.stack = b.stack[:max(0, len(b.stack)-count)] }

func (b *bases) replace(operands int, result uint32) {
	if b.pop(operands); len(b.stack) == mostFollowed {
		b.stack = b.stack[:0]
	}
	b.stack = append(b.stack, result)
}
