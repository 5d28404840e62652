package wasm_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/moduletest"
)

// Each of these gives an i64 that wazero 1.12 gets wrong on some processor, with enough other values in hand. The
// instrumenter's crowded modules meet its other faults.
var misread = map[string]string{
	"a remainder": `(i64.rem_u (local.get $number) (i64.const 97))`,
	"a signed remainder": `(i64.extend_i32_s (i32.add (i32.rem_s (i32.wrap_i64 (local.get $number)) (i32.const 97))
		(i32.rem_s (i32.const 0x80000000) (i32.load (i32.const 16)))))`,
	"zero below an and": `(if (result i64) (i64.lt_s (i64.const 0) (i64.and (local.get $number) (i64.const 255)))
		(then (i64.const 1)) (else (i64.const 2)))`,
	"an and above zero": `(if (result i64) (i32.gt_u (i32.and (i32.load (i32.const 16)) (i32.const 4)) (i32.const 0))
		(then (i64.const 1)) (else (i64.const 2)))`,
	"an unsigned conversion":    `(i64.reinterpret_f64 (f64.convert_i64_u (local.get $number)))`,
	"leading zeros":             `(i64.clz (local.get $number))`,
	"trailing zeros":            `(i64.ctz (local.get $number))`,
	"the bits of a signed byte": `(i64.extend_i32_u (i32.popcnt (i32.load8_s (i32.const 16))))`,
}

// crowdedWith has an Execute that runs an expression with every count of other values in hand, up to 40. $number is 0
// or 1,000,003. Either it or the expression's result is the last to be used, so the first to lose its register.
func crowdedWith(expression string) string {
	functions := `(import "ferry" "output" (func $output (param i32 i32)))
		(data (i32.const 8) "\43\42\0f\00\00\00\00\00\ff\ff\ff\ffother bytes")`
	var locals, first, sum, body string
	size := 0
	for i := range 40 {
		for _, last := range [][2]string{{"$number", "$result"}, {"$result", "$number"}} {
			name := fmt.Sprint(last[0], i)
			functions += fmt.Sprintf(`(func %s (param $at i32) (result i64) (local $number i64) (local $result i64) %s
				(local.set $number (i64.load (local.get $at))) (local.set $result (i64.load (i32.const 20)))
				%s (local.get $result) (local.set $result %s) %s (i64.add (local.get %s)) (i64.add (local.get %s)))`,
				name, locals, first, expression, sum, last[0], last[1])
			for _, at := range []int{0, 8} {
				body += fmt.Sprintf("(i64.store offset=1024 (i32.const %d) (call %s (i32.const %d)))", size, name, at)
				size += 8
			}
		}
		locals += fmt.Sprintf("(local $v%d i64)", i)
		first += fmt.Sprintf("(local.set $v%d (i64.add (local.get $result) (i64.const %d)))", i, 1+i)
		sum += fmt.Sprintf("(i64.add (local.get $v%d))", i)
	}
	return guest(functions, body+fmt.Sprintf("(call $output (i32.const 1024) (i32.const %d))", size))
}

func TestM2TheCompilersKnownFaultsAreAvoided(t *testing.T) {
	t.Parallel()
	for name, expression := range misread {
		t.Run(name, func(t *testing.T) { agree(t, moduletest.Text(t, crowdedWith(expression)), 1) })
	}
}
