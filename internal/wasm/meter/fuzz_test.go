package meter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

const (
	testFuel = 200_000
	// mostTestPages keeps the fuzzer from spending its time on clearing memory.
	mostTestPages = 8
)

var engines = []func() wazero.RuntimeConfig{wazero.NewRuntimeConfig, wazero.NewRuntimeConfigInterpreter}

// An ending is all that a host can see of a run.
type ending struct {
	results string
	trap    string
	memory  uint32
	// The rest is for a metered module.
	marks       uint32
	fuel, depth int64
}

func (e ending) ranAway() bool { return e.fuel < 0 || e.depth < 0 }

// execute runs a module's export "main". It fails the test if a metered one writes where it leaves no mark.
func execute(t *testing.T, engine wazero.RuntimeConfig, code []byte, metered *Metered) (e ending, _ error) {
	t.Helper()
	ctx := context.Background()
	r := wazero.NewRuntimeWithConfig(ctx, engine.WithCoreFeatures(api.CoreFeaturesV2&^api.CoreFeatureSIMD))
	defer r.Close(ctx)
	module, err := r.InstantiateWithConfig(ctx, code, wazero.NewModuleConfig().WithStartFunctions())
	if err != nil {
		return e, err
	}
	main := module.ExportedFunction("main")
	if main == nil {
		return e, errors.New("it has no main")
	}
	global := func(name string) api.MutableGlobal { return module.ExportedGlobal(name).(api.MutableGlobal) }
	if metered != nil {
		global(Fuel).Set(testFuel / 10)
		global(Reserve).Set(testFuel)
		global(Depth).Set(StackDepth)
		global(Pages).Set(uint64(metered.Pages))
		global(PageLimit).Set(uint64(metered.Pages))
	}
	memory, _ := module.Memory().Read(0, module.Memory().Size())
	before := bytes.Clone(memory)
	results, err := main.Call(ctx, make([]uint64, len(main.Definition().ParamTypes()))...)
	for i, result := range results {
		if kind := main.Definition().ResultTypes()[i]; kind == typeI32 || kind == typeF32 {
			result = uint64(uint32(result))
		}
		e.results += fmt.Sprint(result)
	}
	if err != nil {
		if errors.Unwrap(err) == nil {
			t.Fatalf("the engine's own limit came first: %v", err)
		}
		e.trap = errors.Unwrap(err).Error()
	}
	if metered != nil {
		e.fuel, e.depth = int64(global(Fuel).Get()+global(Reserve).Get()), int64(global(Depth).Get())
		e.marks = crc32.ChecksumIEEE(memory[:Shift])
		checkMarks(t, memory[:Shift], before[Shift:], memory[Shift:])
		if memory = memory[Shift:]; err == nil && e.depth != StackDepth {
			t.Fatalf("a run that returned left the depth at %d", e.depth)
		}
	}
	e.memory = crc32.ChecksumIEEE(memory)
	return e, nil
}

func checkMarks(t *testing.T, marks, before, after []byte) {
	t.Helper()
	for card, mark := range marks[:len(after)>>CardBits+1] {
		if from := card << CardBits; mark == 1 {
			copy(before[from:], after[from:min(len(after), from+CardBytes+TailBytes)])
		} else if mark != 0 {
			t.Fatalf("the guest has reached mark %d", card)
		}
	}
	if !bytes.Equal(before, after) {
		t.Fatal("a write has left no mark")
	}
	if beyond := marks[len(after)>>CardBits+1:]; bytes.Count(beyond, []byte{0}) != len(beyond) {
		t.Fatal("there is a mark beyond the memory")
	}
}

// onEachEngine fails the test unless they agree on everything.
func onEachEngine(t *testing.T, metered Metered) (first ending, err error) {
	t.Helper()
	first, err = execute(t, engines[0](), metered.Code, &metered)
	second, errSecond := execute(t, engines[1](), metered.Code, &metered)
	if first != second || (err == nil) != (errSecond == nil) {
		t.Fatalf("the compiler gave %+v, %v\nthe interpreter gave %+v, %v", first, err, second, errSecond)
	}
	return first, err
}

// compare reports how a generated module's run has ended.
func compare(t *testing.T, generate func(seed uint64, plainNaNs bool) []byte, seed uint64) ending {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Log("the seed is", seed)
		}
	}()
	metered, err := Instrument(generate(seed, false))
	if err != nil {
		t.Fatal(err)
	}
	got, err := onEachEngine(t, metered)
	if err != nil {
		t.Fatal(err)
	} else if got.ranAway() {
		return got
	}
	want, err := execute(t, engines[1](), generate(seed, true), nil)
	// A copy to a negative address is stopped before it is shifted.
	sameTrap := want.trap == got.trap || want.trap == "out of bounds memory access" && got.trap == "unreachable"
	if err != nil || !sameTrap || want.results != got.results || want.memory != got.memory {
		t.Fatalf("metered, it gave %+v, and otherwise %+v, %v", got, want, err)
	}
	return got
}

func TestAMeteredModuleDoesWhatItDidBefore(t *testing.T) {
	t.Parallel()
	endings, fuel := map[string]int{}, crc32.NewIEEE()
	for seed := range uint64(400) {
		got := compare(t, generate, seed)
		fmt.Fprintln(fuel, got.fuel, got.depth, got.marks)
		switch {
		case got.depth < 0:
			endings["out of stack"]++
		case got.fuel < 0:
			endings["out of fuel"]++
		default:
			endings[got.trap]++
		}
	}
	t.Log(endings)
	if endings[""] < 80 || endings["out of fuel"]*endings["out of stack"] == 0 ||
		endings["out of bounds memory access"] == 0 {
		t.Errorf("the generator no longer makes runs that end in each way: %v", endings)
	}
	if fuel.Sum32() != 0xb82323a7 {
		t.Errorf("the fuel, stack or marks of these runs have the checksum %#x. They are part of the rules, "+
			"so a change needs a new version of those, as docs/operate/upgrades.md describes", fuel.Sum32())
	}
}

func FuzzValidModules(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) { compare(t, generate, seed) })
}

// Whatever passes the instrumenter and the engine must end, mark its writes, and be the same on both engines.
func FuzzAnyBytes(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(generate(seed, false))
	}
	f.Fuzz(func(t *testing.T, code []byte) {
		if metered, err := Instrument(code); err == nil && metered.Pages <= mostTestPages {
			_, _ = onEachEngine(t, metered) // An engine may refuse it too.
		}
	})
}

func TestEachByteOfAModuleMayBeWrong(t *testing.T) {
	t.Parallel()
	sound := generate(3, false)
	for at := range sound {
		if _, err := Instrument(sound[:at]); err == nil && at < len(sound)-30 {
			t.Fatalf("the first %d of %d bytes pass for a module", at, len(sound))
		}
		for _, wrong := range []byte{0, opEnd, 0x7f, 0xff, sound[at] + 1} {
			code := bytes.Clone(sound)
			code[at] = wrong
			if metered, err := Instrument(code); err == nil && at%16 == 0 && metered.Pages <= mostTestPages {
				_, _ = onEachEngine(t, metered) // An engine may refuse it too.
			}
		}
	}
}
