package wasm

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wasm/meter"
	"tidewater.example/ferry/internal/wire/abi"
)

// Why a run was stopped. These reach blocks, so their spelling is part of the rules.
const (
	codeOutOfFuel   = "out_of_fuel"
	codeOutOfStack  = "out_of_stack"
	codeOutOfMemory = "out_of_memory"
	codeTrap        = "trap"
)

// traps are wazero's errors that the WebAssembly specification demands. Any other is the machine's, its own stack
// overflow included.
var traps = map[string]bool{
	"unreachable": true, "out of bounds memory access": true, "integer divide by zero": true, "integer overflow": true,
	"invalid conversion to integer": true, "invalid table access": true, "indirect call type mismatch": true,
}

const pagesPerMiB = 1 << 20 / meter.PageBytes

// An instance serves one run at a time.
type instance struct {
	module    api.Module
	handler   api.Function
	ctx       context.Context
	memoryMiB int
	unmended  bool
	// memory is the guest's, and marks has a byte for each of its cards.
	marks, memory []byte
	mutable       []api.MutableGlobal

	fuel, reserve, depth, pages, starved api.MutableGlobal

	// The rest is for the run in hand. Its state is nil while the module starts.
	state contract.Reader
	// writer is the state, unless the run may only read.
	writer contract.Context
	// given is its fuel, and burntBefore that of the module's start.
	given, burntBefore int64
	// pending is what the guest may take, and encoded is the buffer for that.
	pending, encoded, output []byte
	// stopped says that the host has ended the run, and panicked is the panic of its state, if that is why.
	stopped  bool
	panicked any
	stack    [2]uint64
}

// instanceKey finds the instance in the context of a host function.
type instanceKey struct{}

// A snapshot is an instance between two runs.
type snapshot struct {
	// memory leaves out the zeros at its end.
	memory  []byte
	mutable []uint64
	pages   uint32
	burnt   int64
}

// fixed is a memory that never moves.
type fixed []byte

func (f fixed) Reallocate(size uint64) []byte { return f[:size] }
func (fixed) Free()                           {}

func (m *Module) instantiate(memoryMiB int) (*instance, error) {
	pages := uint32(memoryMiB * pagesPerMiB)
	whole := make(fixed, meter.Shift+int(pages)*meter.PageBytes)
	ctx := experimental.WithMemoryAllocator(context.Background(),
		experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory { return whole }))
	module, err := m.runtime.InstantiateModule(ctx, m.compiled,
		wazero.NewModuleConfig().WithName("").WithStartFunctions())
	if err != nil {
		return nil, err
	}
	if _, grown := module.Memory().Grow(pages - m.metered.Pages); !grown {
		return nil, errors.Join(fmt.Errorf("no memory of %d MiB", memoryMiB), module.Close(ctx))
	}
	global := func(name string) api.MutableGlobal { return module.ExportedGlobal(name).(api.MutableGlobal) }
	in := &instance{
		module: module, handler: module.ExportedFunction(exportRun), memoryMiB: memoryMiB, unmended: m.unmended,
		marks: whole[:memoryMiB<<20>>meter.CardBits+1], memory: whole[meter.Shift:], burntBefore: m.started.burnt,
		fuel: global(meter.Fuel), reserve: global(meter.Reserve), depth: global(meter.Depth),
		pages: global(meter.Pages), starved: global(meter.Starved),
	}
	in.ctx = context.WithValue(context.Background(), instanceKey{}, in)
	for _, name := range m.metered.Mutable {
		in.mutable = append(in.mutable, global(name))
	}
	global(meter.PageLimit).Set(uint64(min(pages, m.metered.MostPages)))
	if m.started.memory != nil {
		clear(in.memory[min(len(m.started.memory), m.initialBytes()):m.initialBytes()])
		copy(in.memory, m.started.memory)
	}
	in.restore(&m.started)
	return in, nil
}

// initialBytes is the part of the memory that the module's segments of data can reach.
func (m *Module) initialBytes() int { return int(m.metered.Pages) * meter.PageBytes }

func (in *instance) close() { _ = in.module.Close(in.ctx) } // It has no file that could fail to close.

// snapshot makes the present state the one that restore returns to.
func (in *instance) snapshot() snapshot {
	s := snapshot{
		memory: bytes.Clone(in.memory[:len(bytes.TrimRight(in.memory, "\x00"))]), pages: uint32(in.pages.Get()),
		burnt: in.burnt(),
	}
	for _, global := range in.mutable {
		s.mutable = append(s.mutable, global.Get())
	}
	clear(in.marks)
	in.burntBefore = s.burnt
	in.restore(&s)
	return s
}

// restore undoes a run, and counts the cards that it wrote.
func (in *instance) restore(s *snapshot) (cards int64) {
	for next := 0; ; {
		gap := bytes.IndexByte(in.marks[next:], 1)
		if gap < 0 {
			break
		}
		first := next + gap
		for next = first; next < len(in.marks) && in.marks[next] == 1; next++ {
			in.marks[next] = 0
		}
		cards += int64(next - first)
		from := first << meter.CardBits
		written := in.memory[from:min(next<<meter.CardBits+meter.TailBytes, len(in.memory))]
		clear(written[copy(written, s.memory[min(from, len(s.memory)):]):])
	}
	for i, value := range s.mutable {
		in.mutable[i].Set(value)
	}
	in.pages.Set(uint64(s.pages))
	in.starved.Set(0)
	in.state, in.writer, in.pending, in.output, in.stopped, in.panicked = nil, nil, nil, nil, false, nil
	return cards
}

func (in *instance) begin(fuel int64, state contract.Reader) {
	in.given, in.state = fuel, state
	slice := min(fuel, meter.SliceFuel)
	in.fuel.Set(uint64(slice))
	in.reserve.Set(uint64(fuel - slice))
	in.depth.Set(meter.StackDepth)
}

func (in *instance) burnt() int64 { return in.given - int64(in.fuel.Get()) - int64(in.reserve.Get()) }

func (in *instance) run(run *abi.Run, fuel int64) (abi.Result, error) {
	if in.begin(fuel, run.State); run.Handler != abi.Query {
		in.writer = run.State.(contract.Context)
	}
	in.offer(&run.Input)
	in.stack = [2]uint64{uint64(run.Handler), uint64(len(in.pending))}
	result, err := in.call(in.handler)
	if result.Status == 0 && result.Panic == nil {
		result.Status, result.Output = abi.Status(in.stack[0]), in.output
		if result.Status != 0 {
			result.Output = in.output[:min(len(in.output), mostErrorBytes)]
		}
	}
	return result, err
}

func (in *instance) offer(record *abi.Record) {
	in.encoded = record.Append(in.encoded[:0])
	in.pending = in.encoded
}

// call gives a result with no status if the function has returned. The engines word their errors differently, so none
// of that text is in it.
func (in *instance) call(function api.Function) (abi.Result, error) {
	err := function.CallWithStack(in.ctx, in.stack[:])
	if trap := errors.Unwrap(err); err != nil && !in.stopped && (trap == nil || !traps[trap.Error()]) {
		return abi.Result{}, fmt.Errorf("the WebAssembly engine failed: %w", err)
	}
	burnt := in.burnt()
	result := abi.Result{Fuel: priceRun + min(burnt, in.given), Panic: in.panicked, Runaway: true}
	code := codeTrap
	switch {
	case burnt > in.given:
		code = codeOutOfFuel
	case err == nil:
		result.Runaway = false
		return result, nil
	case int64(in.depth.Get()) < 0:
		code = codeOutOfStack
	case uint32(in.starved.Get()) != 0:
		code = codeOutOfMemory
	default:
		// A function that traps has not yet written back what it burnt of its slice.
		result.Fuel, result.Runaway = result.Fuel+meter.SliceFuel, false
	}
	result.Status, result.Output = abi.Failed|abi.Panicked, []byte(code)
	return result, nil
}
