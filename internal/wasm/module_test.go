package wasm_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/moduletest/probe"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

var loadedProbe struct {
	sync.Once
	*wasm.Module
}

func probeModule(t *testing.T) *wasm.Module {
	t.Helper()
	code := moduletest.Probe(t)
	loadedProbe.Do(func() { loadedProbe.Module = load(t, code, wasm.Options{}) })
	return loadedProbe.Module
}

// These orders end natively too. Those in runaways have the code with which a module's run is stopped.
var (
	tame = []string{
		"", "echo", "count", "get count", "json 3000", "digest 70", "sha256 70", "work 1000", "write 40000", "wait",
		"refuse", "panic", "index 1", "Rollback:x", "Abandon:x", strings.Repeat("long", 60_000),
	}
	runaways = map[string]string{
		"loop": "out_of_fuel", "churn": "out_of_fuel", "read": "out_of_fuel", "recurse": "out_of_stack",
		"allocate": "out_of_memory", "sleep": "trap", "deadlock": "trap",
	}
)

func TestAModuleDoesWhatItsContractDoes(t *testing.T) {
	module := probeModule(t).Contract(defaults)
	for _, order := range tame {
		did := func(c contract.Contract) (all []string) {
			ctx := newState()
			defer func() {
				if cause := recover(); cause != nil {
					all = append(ctx.did, abi.Describe(cause))
				}
			}()
			result, err := c.Execute(ctx, execution(order).Input.Call)
			return append(ctx.did, fmt.Sprint(string(result), err, errors.Is(err, contract.ErrNotReady)))
		}
		if got, want := did(module), did(probe.Contract); !reflect.DeepEqual(got, want) {
			t.Errorf("for %.20q the module did %.200q, and the contract %.200q", order, got, want)
		}
	}
}

func TestM3ARunawayEndsAtItsLimit(t *testing.T) {
	for order, code := range runaways {
		got := run(t, probeModule(t), execution(order), defaults)
		if string(got.Output) != code || got.Status&abi.Panicked == 0 || got.Runaway == (code == "trap") ||
			got.Fuel > defaults.Fuel*11/10 {
			t.Errorf("%s ended with %s: %+v", order, got.Output, got)
		}
	}
}

func TestM3HigherLimitsLetARunSucceed(t *testing.T) {
	for order, raised := range map[string]abi.Limits{
		"work 3000000": {Fuel: 10 * defaults.Fuel, MemoryMiB: defaults.MemoryMiB},
		"hold 20":      {Fuel: 10 * defaults.Fuel, MemoryMiB: registry.MostMemoryMiB},
	} {
		for _, limits := range []abi.Limits{defaults, raised, defaults} {
			if got := run(t, probeModule(t), execution(order), limits); (got.Status == 0) != (limits == raised) {
				t.Errorf("%s within %+v ended with %q", order, limits, got.Output)
			}
		}
	}
}

// The fuel shows any trace that one run leaves for the next, in memory or in a global, on a used or a new instance.
func TestM2ARunDependsOnNoEarlierOne(t *testing.T) {
	module, orders := probeModule(t), append([]string{"wander", "hold 3"}, tame...)
	first := map[string]abi.Result{}
	for order := range runaways {
		orders = append(orders, order)
	}
	for _, order := range orders {
		first[order] = run(t, module, execution(order), defaults)
	}
	var running sync.WaitGroup
	for range 5 {
		running.Go(func() {
			for range 60 {
				order := orders[rand.IntN(len(orders))]
				if got, err := module.Run(execution(order), defaults); !reflect.DeepEqual(got, first[order]) {
					t.Errorf("%.20q first burnt %d, and now %d: %v", order, first[order].Fuel, got.Fuel, err)
				}
			}
		})
	}
	running.Wait()
}

// faulty is a state whose disk has failed.
type faulty struct{ *state }

var errDisk = errors.New("the disk has failed")

func (faulty) Get(string) []byte { panic(errDisk) }

func TestM4APanicOfTheStatePassesThroughTheGuest(t *testing.T) {
	failing := execution("count")
	failing.State = faulty{newState()}
	if got := run(t, probeModule(t), failing, defaults); got.Panic != any(errDisk) {
		t.Errorf("the run ended with %+v", got)
	}
	if got := run(t, probeModule(t), execution("count"), defaults); string(got.Output) != "1" {
		t.Errorf("the next run ended with %+v", got)
	}
}

// Compiled code cannot be preempted, so without its slices this run would hold up every goroutine until it ended.
func TestALongRunLetsTheCollectorStopTheWorld(t *testing.T) {
	module := load(t, moduletest.Text(t, guest(`(import "ferry" "get" (func $get (param i32 i32) (result i32)))`,
		`(drop (call $get (i32.const 0) (i32.const 0))) (loop (br 0))`)), wasm.Options{})
	began, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		endless := execution("")
		endless.State = telling{newState(), began}
		_, _ = module.Run(endless, abi.Limits{Fuel: 3_000_000_000, MemoryMiB: defaults.MemoryMiB})
	}()
	<-began
	time.Sleep(time.Millisecond)
	runtime.ReadMemStats(new(runtime.MemStats))
	stopped := time.Now()
	if <-ended; time.Since(stopped) < 20*time.Millisecond {
		t.Error("the world stopped only at the end of the run")
	}
}

// Go's runtime polls so at each collection, once it has had a timer.
func TestAPollThatWaitsForNoTimeIsNoTrapM3(t *testing.T) {
	for _, test := range []struct {
		timeout  int
		unmended bool
		want     string
	}{{0, false, ""}, {1, false, "trap"}, {0, true, "trap"}} {
		code := moduletest.Text(t, guest(
			`(import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))`,
			fmt.Sprintf(`(i64.store (i32.const 0) (i64.const 7)) (i64.store (i32.const 24) (i64.const %d))
			(if (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 128)) (then unreachable))
			(if (i32.ne (i32.add (i32.load (i32.const 64)) (i32.load (i32.const 128))) (i32.const 8))
				(then unreachable))`, test.timeout)))
		result, err := load(t, code, wasm.Options{Unmended: test.unmended}).Run(execution(""), defaults)
		if err != nil || string(result.Output) != test.want {
			t.Errorf("with %+v the run gives %q, %v", test, result.Output, err)
		}
	}
}

type telling struct {
	*state
	read chan struct{}
}

func (s telling) Get(string) []byte {
	close(s.read)
	return nil
}
