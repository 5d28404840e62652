package meter

import "math"

// wazero 1.12 compiles some instructions wrongly. A detour does the same with others, for the same fuel.
// See journal/a-compiler-that-errs.md.

// A float has what the detours need to treat a type of floats as integers.
type float struct {
	// bits is the local for such an integer. toBits and fromBits reinterpret, and or joins two.
	bits                 uint32
	toBits, fromBits, or byte
	// size and sign keep only those bits.
	size, sign code
}

var floats = map[byte]float{
	typeF32: {
		localI32, 0xbc, 0xbe, opI32Or, code{}.i32(math.MaxInt32).op(opI32And), code{}.i32(math.MinInt32).op(opI32And),
	},
	typeF64: {
		localI64, 0xbd, 0xbf, opI64Or, code{}.i64(math.MaxInt64).op(opI64And), code{}.i64(math.MinInt64).op(opI64And),
	},
}

// detour writes an instruction and returns true, if that needs one.
func (w *writer) detour(in instruction) bool {
	switch kind := byte(in.index); {
	case in.op == opSelect && (kind == typeF32 || kind == typeF64):
		w.selectBits(floats[kind])
	case in.op == opF32Copysign:
		w.copySignBit(floats[typeF32])
	case in.op == opF64Copysign:
		w.copySignBit(floats[typeF64])
	case in.op == opI32RemS || in.op == opI32RemU:
		w.remainder(in.op, localAddress, localI32, 0)
	case in.op == opI64RemS || in.op == opI64RemU:
		w.remainder(in.op, localDividend, localI64, opI64Sub-opI32Sub)
	// A branch on how such a result compares with zero would take the flags of the and, which say only if it is zero.
	case in.op == opI32And:
		w.out = w.out.op(in.op).i32(0).op(opI32Or)
	case in.op == opI64And:
		w.out = w.out.op(in.op).i64(0).op(opI64Or)
	// On arm64 these would fill the upper half of their register, and i32.popcnt counts that too.
	case in.op == opI32Load8S || in.op == opI32Load16S:
		extend := opI32Extend8S + (in.op-opI32Load8S)/2
		in.op++
		w.out = w.out.access(in).op(extend)
	// On amd64 these may branch within, and lose an operand that is used again. A copy of it is not.
	case in.op == opI32Clz || in.op == opI32Ctz:
		w.out = w.out.i32(0).op(opI32Or, in.op)
	case in.op == opI64Clz || in.op == opI64Ctz || in.op == opF32ConvertU || in.op == opF64ConvertU:
		w.out = w.out.i64(0).op(opI64Or, in.op)
	default:
		return false
	}
	return true
}

// selectBits selects between integers, since on amd64 a select between floats can lose its second operand. That takes
// a first one which has left its register, so the check for a NaN is safe.
func (w *writer) selectBits(f float) {
	condition, second := w.first+localAddress, w.first+f.bits
	w.out = w.out.set(condition).op(f.toBits).set(second).op(f.toBits).get(second).get(condition).
		op(opSelect, f.fromBits)
}

// copySignBit works on integers, since on amd64 copysign can lose the sign.
func (w *writer) copySignBit(f float) {
	sign := w.first + f.bits
	w.out = w.out.op(f.toBits).op(f.sign...).set(sign).op(f.toBits).op(f.size...).get(sign).op(f.or, f.fromBits)
}

// remainder divides, multiplies and subtracts, since on arm64 a remainder can lose its quotient. The opcodes of its
// type's arithmetic are so much above those of i32's.
func (w *writer) remainder(op byte, dividend, divisor uint32, above byte) {
	const divisionBelow = 2
	dividend, divisor = w.first+dividend, w.first+divisor
	// The least number has a remainder by -1, and no quotient. Any remainder by -1 is that by 1.
	switch w.out = w.out.set(divisor); op {
	case opI32RemS:
		w.out = w.out.get(divisor).i32(1).get(divisor).i32(-1).op(opI32Ne, opSelect).set(divisor)
	case opI64RemS:
		w.out = w.out.get(divisor).i64(1).get(divisor).i64(-1).op(opI64Ne, opSelect).set(divisor)
	}
	w.out = w.out.tee(dividend).get(dividend).get(divisor).op(op-divisionBelow).
		get(divisor).op(opI32Mul+above, opI32Sub+above)
}
