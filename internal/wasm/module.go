// Package wasm runs contracts that are WebAssembly modules, on wazero. Every run starts from the same memory, and its
// result and fuel depend only on the module, its limits, its input and the state. See journal/modules.md.
package wasm

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wasm/meter"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// startFuel bounds a module's initializers.
	startFuel = 2_000_000_000
	// spareInstances serve a block and a service's two queries at once.
	spareInstances = 3

	features = api.CoreFeaturesV2 &^ api.CoreFeatureSIMD
)

// Options say how to run a module.
type Options struct {
	// Unmended is registry.Program's. No other option changes a result.
	Unmended bool
	// CacheDir, if set, keeps the compiled code for the next process.
	CacheDir string
	// Interpreter is 10 to 50 times slower than the compiler. It is for tests that compare the two: wazero chooses it
	// by itself where it has no compiler. See journal/modules.md.
	Interpreter bool
}

// Module is a module that is ready to run. It is safe for concurrent use, and is freed like any other memory.
type Module struct {
	runtime  wazero.Runtime
	compiled wazero.CompiledModule
	metered  meter.Metered
	handlers abi.Set
	unmended bool
	// started is the state from which every run begins.
	started snapshot

	mu    sync.Mutex
	spare []*instance
}

// Load meters, compiles and starts a module, or says why it cannot be deployed. That takes seconds for one in Go.
func Load(code []byte, options Options) (_ *Module, err error) {
	if len(code) > registry.MostModuleBytes {
		return nil, fmt.Errorf("it is over the limit of %d MiB", registry.MostModuleBytes>>20)
	}
	m, instrument := &Module{unmended: options.Unmended}, meter.Instrument
	if options.Unmended {
		instrument = meter.InstrumentUnmended
	}
	if m.metered, err = instrument(code); err != nil {
		return nil, err
	}
	if least := uint32(registry.LeastMemoryMiB * pagesPerMiB); m.metered.Pages > least {
		return nil, fmt.Errorf("it starts with %d pages of memory, and the limit is %d", m.metered.Pages, least)
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the compiler failed: %v", cause)
		}
	}()
	if err := m.compile(options); err != nil {
		return nil, err
	}
	if err := m.link(); err != nil {
		return nil, err
	}
	if err := m.start(); err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Module) compile(options Options) (err error) {
	ctx, config := context.Background(), wazero.NewRuntimeConfig()
	if options.Interpreter {
		config = wazero.NewRuntimeConfigInterpreter()
	}
	// The cache's key is the hash of the metered code, so other prices never meet it.
	cache := wazero.NewCompilationCache()
	if options.CacheDir != "" {
		if cache, err = wazero.NewCompilationCacheWithDir(options.CacheDir); err != nil {
			return err
		}
	}
	m.runtime = wazero.NewRuntimeWithConfig(ctx,
		config.WithCoreFeatures(features).WithDebugInfoEnabled(false).WithCompilationCache(cache))
	runtime.AddCleanup(m, func(r wazero.Runtime) { _, _ = r.Close(ctx), cache.Close(ctx) }, m.runtime)
	m.compiled, err = m.runtime.CompileModule(ctx, m.metered.Code)
	m.metered.Code = nil
	return err
}

// The functions that a module exports.
const (
	exportInitialize = "_initialize"
	exportStart      = "ferry_start"
	exportRun        = "ferry_run"
)

// start runs the initializers, and keeps what they leave.
func (m *Module) start() error {
	exports := m.compiled.ExportedFunctions()
	for _, want := range [][2]string{{exportStart, ":i"}, {exportRun, "ii:i"}, {exportInitialize, ":"}} {
		found := exports[want[0]]
		if found == nil && want[0] != exportInitialize || found != nil && signatureOf(found) != want[1] {
			return fmt.Errorf("it does not export %s, with the type that the interface gives", want[0])
		}
	}
	m.started = snapshot{pages: m.metered.Pages}
	in, err := m.instantiate(registry.LeastMemoryMiB)
	if err != nil {
		return err
	}
	in.begin(startFuel, nil)
	for _, name := range []string{exportInitialize, exportStart} {
		if exports[name] == nil {
			continue
		}
		result, err := in.call(in.module.ExportedFunction(name))
		if err != nil {
			return err
		} else if result.Status != 0 {
			return fmt.Errorf("its %s ended with %s", name, result.Output)
		}
	}
	if m.handlers = abi.Set(in.stack[0]); !m.handlers.Known() {
		return errors.New("it has handlers that this version of the interface lacks")
	}
	m.started, m.spare = in.snapshot(), []*instance{in}
	return nil
}

// Handlers lists those that the module has.
func (m *Module) Handlers() abi.Set { return m.handlers }

// Run runs a handler. An error is this machine's own failure, and says nothing of the handler.
func (m *Module) Run(run abi.Run, limits abi.Limits) (abi.Result, error) {
	in, err := m.borrow(limits.MemoryMiB)
	if err != nil {
		return abi.Result{}, err
	}
	result, err := in.run(&run, limits.Fuel)
	if err != nil {
		in.close()
		return abi.Result{}, err
	}
	result.Fuel += priceCard * in.restore(&m.started)
	m.giveBack(in)
	return result, nil
}

// Contract returns the module's handlers, for use outside a ledger. They panic with an error of Run.
func (m *Module) Contract(limits abi.Limits) contract.Contract {
	return abi.Contract(m.handlers, func(run abi.Run) abi.Result {
		result, err := m.Run(run, limits)
		if err != nil {
			panic(err)
		}
		return result
	})
}

func (m *Module) borrow(memoryMiB int) (*instance, error) {
	m.mu.Lock()
	for at, in := range slices.Backward(m.spare) {
		if in.memoryMiB == memoryMiB {
			m.spare = slices.Delete(m.spare, at, at+1)
			m.mu.Unlock()
			return in, nil
		}
	}
	m.mu.Unlock()
	return m.instantiate(memoryMiB)
}

func (m *Module) giveBack(in *instance) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.spare = append(m.spare, in); len(m.spare) > spareInstances {
		m.spare[0].close()
		m.spare = slices.Delete(m.spare, 0, 1)
	}
}
