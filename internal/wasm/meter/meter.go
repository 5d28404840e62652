// Package meter rewrites a WebAssembly module so that it counts its fuel, bounds its stack and memory, has one NaN,
// and marks the memory that it writes. What the new module does is the same on every engine and processor.
//
// The input is untrusted. This package checks all that the rewriting relies on, and leaves the checking of types to the
// engine that compiles the result. Any change to the result's behaviour or fuel is a change to the ledger's rules.
// See journal/modules.md.
package meter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The new module's memory begins with a mark for each card of the guest's, whose own addresses all move up by Shift.
// An address and an offset are added without wrapping, so the guest cannot reach the marks.
const (
	PageBytes = 64 << 10
	MostPages = 4096
	CardBits  = 10
	CardBytes = 1 << CardBits
	// A mark covers its card and TailBytes more, so a store with a small offset, or a short copy, marks only its start.
	TailBytes = 128
	// Shift has a page to spare, since a copy of no bytes may name the very end of the memory.
	Shift = MostPages*PageBytes/CardBytes + PageBytes
)

// The globals that the new module exports to its host.
const (
	// The fuel that is left is the sum of Fuel and Reserve. The module refills the first a slice at a time.
	Fuel    = "meter:fuel"
	Reserve = "meter:reserve"
	// Depth is the stack that is left. It is negative after an overflow.
	Depth = "meter:depth"
	// Pages is what memory.size answers, and memory.grow raises it as far as PageLimit. The host makes the memory that
	// large from the start, so that it never has to shrink.
	Pages     = "meter:pages"
	PageLimit = "meter:page_limit"
	// Starved is 1 once memory.grow has failed.
	Starved = "meter:starved"

	ownPrefix = "meter:"
)

// ownGlobals follow the guest's, in the order of the constants below.
var ownGlobals = [...]string{Fuel, Reserve, Depth, Pages, PageLimit, Starved}

const (
	globalFuel = iota
	globalReserve
	globalDepth
	globalPages
	globalPageLimit
	globalStarved
)

// StackDepth is the Depth with which to start a run. A frame takes 1 or more, and wazero's interpreter has room for
// 2,000, so the module's own limit always comes first.
const StackDepth = 1900

// Limits on a module, which bound the work of compiling and instantiating it.
const (
	mostTypes         = 4096
	mostParameters    = 64
	mostImports       = 128
	mostFunctions     = 100_000
	mostGlobals       = 256
	mostExports       = 1024
	mostSegments      = 100_000
	mostTableEntries  = 200_000
	mostLocals        = 4096
	mostNesting       = 16_384
	mostFunctionBytes = 1 << 20
	mostCopies        = 1_000_000
	mostModuleCopies  = 32_000_000
)

const header = "\x00asm\x01\x00\x00\x00"

// Sections.
const (
	sectionCustom = iota
	sectionType
	sectionImport
	sectionFunction
	sectionTable
	sectionMemory
	sectionGlobal
	sectionExport
	sectionStart
	sectionElement
	sectionCode
	sectionData
	sectionDataCount
)

var sectionOrder = []byte{
	sectionType, sectionImport, sectionFunction, sectionTable, sectionMemory, sectionGlobal, sectionExport,
	sectionStart, sectionElement, sectionDataCount, sectionCode, sectionData,
}

// Metered is a rewritten module.
type Metered struct {
	Code []byte
	// Mutable has the names under which the guest's own mutable globals are exported.
	Mutable []string
	// Pages is the guest's memory at its start, and MostPages is the limit that it has set itself.
	Pages, MostPages uint32
}

type signature struct{ parameters, results []byte }

// module is what the sections so far have said.
type module struct {
	Metered
	types []signature
	// functions has the type of each, and begins with so many imports.
	functions []uint32
	imports   int
	// globals has the type of each of the guest's.
	globals []byte
	// unmended leaves out the detours.
	unmended bool
	// copies adds up those of the functions' shapes.
	copies int64
	// exports are those that the instrumenter adds for Mutable.
	exports code
	writer  writer
}

// Instrument rewrites a module, or says why it is malformed or unsupported.
func Instrument(original []byte) (Metered, error) { return instrument(original, false) }

// InstrumentUnmended is Instrument for rules 7, with no detour around the compiler's faults. Validators of 0.7.0
// compile these very bytes, and only the same bytes meet the same faults.
func InstrumentUnmended(original []byte) (Metered, error) { return instrument(original, true) }

func instrument(original []byte, unmended bool) (Metered, error) {
	if !bytes.HasPrefix(original, []byte(header)) {
		return Metered{}, errors.New("it is not a WebAssembly module of version 1")
	}
	var err error
	sections := split(&reader{original[len(header):], &err})
	m := &module{Metered: Metered{Code: []byte(header)}, unmended: unmended}
	for _, id := range sectionOrder {
		content, present := sections[id]
		if !present {
			content = []byte{0}
		}
		r := &reader{content, &err}
		if written := m.rewrite(id, r, present); written != nil {
			m.Code = code(m.Code).op(id).sized(written)
		}
		if r.more() {
			r.fail("section %d is longer than its content", id)
		}
		if err != nil {
			return Metered{}, err
		}
	}
	return m.Metered, nil
}

// split drops the custom sections.
func split(r *reader) map[byte][]byte {
	sections, next := map[byte][]byte{}, 0
	for r.more() {
		id, content := r.byte(), r.bytes()
		if place := slices.Index(sectionOrder, id); place >= next {
			sections[id], next = content, place+1
		} else if id != sectionCustom {
			r.fail("section %d is unsupported, repeated or out of order", id)
		}
	}
	return sections
}

// rewrite returns a section's new content, or nil to leave it out.
func (m *module) rewrite(id byte, r *reader, present bool) code {
	whole := r.rest
	switch id {
	case sectionType:
		return m.readTypes(r)
	case sectionImport:
		m.readImports(r)
	case sectionFunction:
		return m.readFunctions(r)
	case sectionTable:
		readTable(r)
	case sectionMemory:
		return m.readMemory(r)
	case sectionGlobal:
		return m.readGlobals(r)
	case sectionExport:
		return m.readExports(r)
	case sectionElement:
		m.readElements(r)
	case sectionCode:
		return m.readCode(r)
	case sectionData:
		return m.readData(r)
	case sectionStart, sectionDataCount:
		if r.u32(); present && id == sectionStart {
			r.fail("it has a start function: export _initialize in its place")
		}
		return nil
	}
	return whole
}

func (m *module) readTypes(r *reader) code {
	values := func(most uint32, what string) (types []byte) {
		for range r.upTo(most, what) {
			types = append(types, r.valueType())
		}
		return types
	}
	for range r.upTo(mostTypes, "types") {
		r.expect(typeFunc, "only the types of functions are supported")
		m.types = append(m.types,
			signature{values(mostParameters, "parameters in one type"), values(1, "results in one type")})
	}
	out := code{}.u32(uint32(len(m.types) + len(helperTypes)))
	for _, s := range slices.Concat(m.types, helperTypes[:]) {
		out = out.op(typeFunc).sized(s.parameters).sized(s.results)
	}
	return out
}

func (m *module) readImports(r *reader) {
	for range r.upTo(mostImports, "imports") {
		r.bytes()
		r.bytes()
		r.expect(0, "only functions may be imported")
		m.functions = append(m.functions, r.index(len(m.types), "type"))
	}
	m.imports = len(m.functions)
}

func (m *module) readFunctions(r *reader) code {
	count := r.upTo(mostFunctions, "functions")
	out := code{}.u32(count + uint32(len(helperTypes)))
	for range count {
		kind := r.index(len(m.types), "type")
		m.functions, out = append(m.functions, kind), out.u32(kind)
	}
	for i := range helperTypes {
		out = out.u32(uint32(len(m.types) + i))
	}
	return out
}

// readLimits reads the sizes of a table or memory.
func readLimits(r *reader, most uint32, what string) (least, limit uint32) {
	flags := r.byte()
	if flags > 1 {
		r.fail("shared and 64-bit memories and tables are not supported")
	}
	if least, limit = r.upTo(most, what), most; flags == 1 {
		limit = min(r.u32(), most)
	}
	if limit < least {
		r.fail("it starts with more %s than it allows", what)
	}
	return least, limit
}

func readTable(r *reader) {
	for range r.upTo(1, "tables") {
		r.expect(typeFuncref, "only a table of functions is supported")
		readLimits(r, mostTableEntries, "table entries")
	}
}

func (m *module) readMemory(r *reader) code {
	if r.u32() != 1 {
		r.fail("it must define one memory")
	}
	m.Pages, m.MostPages = readLimits(r, MostPages, "pages of memory")
	return code{1, 1}.u32(m.Pages + Shift/PageBytes).u32(MostPages + Shift/PageBytes)
}

// readConstant reads an expression, and returns its value if that is an i32.
func readConstant(r *reader, kind byte) (value int32) {
	switch op := r.byte(); {
	case op == opI32Const && kind == typeI32:
		value = int32(r.signed(32))
	case op == opI64Const && kind == typeI64:
		r.signed(64)
	case op == opF32Const && kind == typeF32:
		r.take(4)
	case op == opF64Const && kind == typeF64:
		r.take(8)
	default:
		r.fail("a global or a segment must start from a plain constant")
	}
	r.expect(opEnd, "a global or a segment must start from a plain constant")
	return value
}

func (m *module) readGlobals(r *reader) code {
	count := r.upTo(mostGlobals, "globals")
	out := code{}.u32(count + uint32(len(ownGlobals))).op(r.rest...)
	for i := range count {
		kind, mutable := r.valueType(), r.byte() != 0
		m.globals = append(m.globals, kind)
		if readConstant(r, kind); mutable {
			name := fmt.Sprint(ownPrefix, i)
			m.Mutable, m.exports = append(m.Mutable, name), m.exports.exportGlobal(name, i)
		}
	}
	for i, name := range ownGlobals {
		if m.exports = m.exports.exportGlobal(name, m.own(i)); i < globalPages {
			out = out.op(typeI64, 1).i64(0).op(opEnd)
		} else {
			out = out.op(typeI32, 1).i32(0).op(opEnd)
		}
	}
	return out
}

func (c code) exportGlobal(name string, index uint32) code {
	return c.sized([]byte(name)).op(3).u32(index)
}

// own is the index of one of ownGlobals.
func (m *module) own(global int) uint32 { return uint32(len(m.globals) + global) }

// readExports keeps only the functions.
func (m *module) readExports(r *reader) code {
	kept, out := len(m.Mutable)+len(ownGlobals), m.exports
	for range r.upTo(mostExports, "exports") {
		switch name, kind := r.bytes(), r.byte(); {
		case strings.HasPrefix(string(name), ownPrefix):
			r.fail("the export %.80q has a reserved name", name)
		case kind == 0:
			kept, out = kept+1, out.sized(name).op(0).u32(r.index(len(m.functions), "function"))
		default:
			r.u32()
		}
	}
	return code{}.u32(uint32(kept)).op(out...)
}

func (m *module) readElements(r *reader) {
	total := uint32(0)
	for range r.upTo(mostSegments, "segments") {
		r.expect(0, "only active segments of function indices are supported")
		readConstant(r, typeI32)
		count := r.upTo(mostTableEntries-total, "more table entries")
		for total += count; count > 0 && *r.err == nil; count-- {
			r.index(len(m.functions), "function")
		}
	}
}

func (m *module) readData(r *reader) code {
	count := r.upTo(mostSegments, "segments")
	out := code{}.u32(count)
	for range count {
		r.expect(0, "only active segments of data are supported")
		at, data := readConstant(r, typeI32), r.bytes()
		if at < 0 || int64(at)+int64(len(data)) > int64(m.Pages)*PageBytes {
			r.fail("a segment of data lies outside the memory")
		}
		out = out.op(0).i32(at + Shift).op(opEnd).sized(data)
	}
	return out
}

func (m *module) readCode(r *reader) code {
	defined := m.functions[m.imports:]
	if r.u32() != uint32(len(defined)) {
		r.fail("its functions and their bodies differ in number")
	}
	out := make(code, 0, 3*len(r.rest)).u32(uint32(len(defined) + len(helperTypes)))
	for i, kind := range defined {
		if *r.err != nil {
			break
		}
		body := r.take(r.upTo(mostFunctionBytes, "bytes in one function"))
		if out = out.sized(m.function(&reader{body, r.err}, m.types[kind])); *r.err != nil {
			*r.err = fmt.Errorf("function %d: %w", m.imports+i, *r.err)
		}
	}
	if m.copies > mostModuleCopies {
		r.fail("its functions' variables times their branches and calls come to %d, and the limit is %d", m.copies,
			mostModuleCopies)
	}
	for _, body := range m.helpers() {
		out = out.sized(body)
	}
	return out
}
