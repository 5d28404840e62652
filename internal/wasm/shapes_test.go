package wasm_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wasm"
)

// each repeats text with 2, 3 and so on for #, which are a guest's locals after its parameters.
func each(count int, text string) string {
	var all strings.Builder
	for i := range count {
		all.WriteString(strings.ReplaceAll(text, "#", strconv.Itoa(2+i)) + "\n")
	}
	return all.String()
}

func locals(count int) string { return "(local " + each(count, "i64") + ")" }

// addAll keeps so many locals alive.
func addAll(count int) string {
	return "i32.const 0 i64.const 0 " + each(count, "local.get # i64.add") + " i64.store "
}

const (
	raiseLocal = "local.get # i64.const 1 i64.add local.set #"
	recurse    = " local.get 0 local.get 1 call 1 drop "
)

// Each of these is short, and its compiled frame is large.
func TestM3TheModulesOwnLimitOnItsStackComesBeforeTheEngines(t *testing.T) {
	carried := "(param " + each(60, "i64") + ") (result i64)"
	for name, text := range map[string]string{
		"locals in nested loops": guest("", locals(50)+each(120, "loop")+recurse+each(50, raiseLocal)+
			each(120, "local.get 0 br_if 0 end")+addAll(50)),
		"parameters of loops": guest("", each(60, "i64.const 1")+each(150, "loop "+carried)+recurse+
			each(59, "i64.add")+"i32.wrap_i64 local.set 0 "+each(60, "local.get 0 i64.load offset=#")+
			each(148, "local.get 0 br_if #")+each(59, "drop")+each(150, "end")+"drop"),
	} {
		code := moduletest.Text(t, text)
		for _, options := range []wasm.Options{{}, {Interpreter: true}} {
			got, err := load(t, code, options).Run(execution(""), defaults)
			if err != nil || string(got.Output) != "out_of_stack" {
				t.Errorf("%s, with %+v, gave %q, %v", name, options, got.Output, err)
			}
		}
	}
}

func TestM1AModuleWithManyVariablesAndManyBranchesIsRefused(t *testing.T) {
	body := func(ifs int) string { return locals(1000) + each(ifs, "local.get 0 if end") + addAll(1000) }
	for reason, text := range map[string]string{
		"1001 variables at 4001 branches and calls": guest("", body(2000)),
		"the limit is 32000000":                     guest(each(40, "(func (param i32 i32) "+body(400)+")"), ""),
	} {
		if _, err := wasm.Load(moduletest.Text(t, text), wasm.Options{}); err == nil ||
			!strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, and not %q", err, reason)
		}
	}
}

// A loop checks the fuel, and a join copies variables, so neither may be free.
func TestM3FuelGrowsWithWhatARoundOfALoopDoes(t *testing.T) {
	const rounds = 1000
	again := func(label int) string {
		return fmt.Sprintf(" local.get 0 i32.const 1 i32.add local.tee 0 i32.const %d i32.ne br_if %d ", rounds+1,
			label)
	}
	for _, c := range []struct {
		name, body string
		least      int64
	}{
		{"200 nested loops", each(200, "loop") + again(199) + each(200, "end"), 199},
		{"500 variables at three joins", locals(500) + "loop local.get 0 i32.eqz if " + each(500, raiseLocal) + " end" +
			again(0) + "end " + addAll(500), 30},
	} {
		module := load(t, moduletest.Text(t, guest("", c.body)), wasm.Options{})
		if got := run(t, module, execution(""), defaults); got.Status != 0 || got.Fuel < c.least*rounds {
			t.Errorf("%d rounds of %s gave %q for %d fuel", rounds, c.name, got.Output, got.Fuel)
		}
	}
}

func TestM3ARunThatOnlyMissesTheCacheEndsSoon(t *testing.T) {
	// Each line of 64 bytes holds the address of another, and they form one ring through all 16 MiB.
	const link = `i32.const 0 local.set 0 loop local.get 0 i32.const 6 i32.shl
		local.get 0 i32.const 1664525 i32.mul i32.const 1013904223 i32.add i32.const 262143 i32.and local.tee 0
		i32.const 6 i32.shl i32.store local.get 0 br_if 0 end `
	text := guest("", link+"loop local.get 0 "+each(100, "i32.load")+" local.set 0 br 0 end")
	module := load(t, moduletest.Text(t, text), wasm.Options{})
	began := time.Now()
	if got := run(t, module, execution(""), defaults); string(got.Output) != "out_of_fuel" {
		t.Fatalf("it ended with %q", got.Output)
	}
	var wrong error
	if took := time.Since(began); took > 25*time.Millisecond { // Four runaways have 100 ms between them.
		wrong = fmt.Errorf("one run took %v", took)
	}
	openbug.Shows(t, "A module that is written to be slow can be, within its limits", wrong)
}
