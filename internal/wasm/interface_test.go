package wasm_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

// guest is a module with an Execute and a Query, which have one body.
func guest(declarations, body string) string {
	return `(module ` + declarations + ` (memory 1) (func (export "ferry_start") (result i32) (i32.const 2050))
		(func (export "ferry_run") (param i32 i32) (result i32) ` + body + ` (i32.const 0)))`
}

func TestM1AnUnfitModuleIsRefusedWithTheReason(t *testing.T) {
	changed := func(old, with string) string { return strings.Replace(guest("", ""), old, with, 1) }
	for text, reason := range map[string]string{
		"(module (memory 1))":                                      "does not export ferry_start",
		changed("(param i32 i32)", "(param i32)"):                  "does not export ferry_run",
		changed("(memory 1)", ""):                                  "must define one memory",
		changed("(memory 1)", "(memory 257)"):                      "starts with 257 pages",
		changed("(memory 1)", "(memory 1 2 shared)"):               "shared",
		changed("(i32.const 2050)", "(i32.const -1)"):              "handlers that this version",
		changed("(i32.const 2050)", "(loop (br 0)) (i32.const 0)"): "ferry_start ended with out_of_fuel",
		changed("(i32.const 2050)", "unreachable"):                 "ferry_start ended with trap",

		guest(`(import "env" "now" (func))`, ""):                  `imports "now" from "env"`,
		guest(`(import "ferry" "take" (func (param i64)))`, ""):   "imports take with another type",
		guest(`(import "ferry" "take" (global i32))`, ""):         "only functions may be imported",
		guest(`(func $f) (start $f)`, ""):                         "start function",
		guest(`(func (export "meter:fuel"))`, ""):                 "reserved name",
		guest(`(func (result i32 i32) unreachable)`, ""):          "2 results",
		guest(`(data "passive")`, ""):                             "only active segments",
		guest(`(data (i32.const -1) "mark")`, ""):                 "outside the memory",
		guest(`(table 300000 funcref)`, ""):                       "table entries",
		guest("", "(drop (v128.const i64x2 0 0))"):                "0xfd is not supported",
		guest("", "(return_call 0)"):                              "0x12 is not supported",
		guest("", "(drop (i64.add (i32.const 0) (i32.const 0)))"): "type mismatch",
		guest("", "(local "+strings.Repeat("i32 ", 5000)+")"):     "more locals",

		// Each of these would reach what the instrumenter adds.
		guest("", "(global.set 0 (i64.const 1000000))"):                "no global 0",
		guest("", "(local.set 2 (i64.const 1000000))"):                 "no local 2",
		guest("", "(drop (call 2 (i64.const 1000000)))"):               "no function 2",
		guest(`(table 1 funcref) (elem (i32.const 0) 2)`, ""):          "no function 2",
		guest(`(export "refuel" (func 2))`, ""):                        "no function 2",
		guest("", "(br 1 (i32.const 0))"):                              "no label 1",
		guest("", "(drop (i32.load offset=4294967295 (i32.const 0)))"): "offset is beyond",
	} {
		if _, err := wasm.Load(moduletest.Text(t, text), wasm.Options{}); err == nil ||
			!strings.Contains(err.Error(), reason) {
			t.Errorf("%.300s\ngave %v, and not %q", text, err, reason)
		}
	}
	for reason, code := range map[string][]byte{
		"not a WebAssembly module": []byte("#!/bin/sh"), "cut short": moduletest.Text(t, guest("", ""))[:30],
		"over the limit of 16 MiB": make([]byte, registry.MostModuleBytes+1),
	} {
		if _, err := wasm.Load(code, wasm.Options{}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, and not %q", err, reason)
		}
	}
}

const hostFunctions = `
	(import "ferry" "take" (func $take (param i32)))
	(import "ferry" "set" (func $set (param i32 i32 i32 i32)))
	(import "ferry" "log" (func $log (param i32 i32)))
	(import "ferry" "ask" (func $ask (param i32 i32 i32) (result i32)))
	(import "ferry" "output" (func $output (param i32 i32)))
	(import "ferry" "sha256" (func $sha256 (param i32 i32 i32)))
	(import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
	(import "wasi_snapshot_preview1" "path_open" (func $open (param i32) (result i32)))`

func TestM3TheHostStopsAGuestThatBreaksItsInterface(t *testing.T) {
	const end = "(i32.const 16777216)"
	for _, c := range []struct {
		handler    abi.Handler
		body, want string
	}{
		{abi.Execute, "(call $take (i32.const -1))", "trap"},
		{abi.Execute, "(call $take " + end + ")", "trap"},
		{abi.Execute, "(call $log (i32.const 1) (i32.const -1))", "trap"},
		{abi.Execute, "(call $log " + end + " (i32.const 0))", ""},
		{abi.Execute, "(memory.fill " + end + " (i32.const 1) (i32.const 0))", ""},
		{abi.Execute, "(call $output (i32.const 0) (i32.const 5000000))", "trap"},
		{abi.Execute, "(i32.store8 " + end + " (i32.const 1))", "trap"},
		{abi.Execute, "(memory.fill (i32.const -327680) (i32.const 0) (i32.const 1))", "trap"},
		{abi.Execute, "(drop (i32.div_u (i32.const 1) (i32.const 0)))", "trap"},
		{abi.Execute, "(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", "trap"},
		{abi.Execute, "(drop (i32.trunc_f32_s (f32.const nan)))", "trap"},
		{abi.Execute, "(call_indirect (i32.const 0))", "trap"},
		{abi.Execute, "(call_indirect (i32.const 1))", "trap"},
		{abi.Query, "(call $set (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1))", "trap"},
		{abi.Query, "(call $log (i32.const 0) (i32.const 1))", "trap"},
		{abi.Query, "(drop (call $ask (i32.const 1) (i32.const 0) (i32.const 0)))", "trap"},
		{abi.Execute, "(loop (call $sha256 (i32.const 0) " + end + " (i32.const 0)) (br 0))", "out_of_fuel"},
		{abi.Execute, "(loop (drop (call $random (i32.const 0) " + end + ")) (br 0))", "out_of_fuel"},
		{abi.Execute, "(loop (drop (call $open (i32.const 0))) (br 0))", "out_of_fuel"},
		{abi.Execute, "(loop (memory.fill (i32.const 0) (i32.const 1) " + end + ") (br 0))", "out_of_fuel"},
		{abi.Execute, "(drop (call 9 (i32.const 0) (i32.const 0)))", "out_of_stack"},
		{abi.Execute, `(loop (br_if 0 (i32.ge_s (memory.grow (i32.const 1)) (i32.const 0))))
			unreachable`, "out_of_memory"},
		{abi.Execute, `(i32.store8 (i32.const 0) (i32.add (i32.const 48) (memory.grow (i32.const 2))))
			(i32.store8 (i32.const 1) (i32.add (i32.const 48) (memory.size)))
			(call $output (i32.const 0) (i32.const 2))`,
			"13"},
	} {
		code := moduletest.Text(t, guest(hostFunctions+"(table 2 funcref) (elem (i32.const 1) 9)", c.body))
		var fuel []int64
		for _, options := range []wasm.Options{{}, {Interpreter: true}} {
			module := load(t, code, options)
			for range 2 {
				asked := execution("")
				asked.Handler = c.handler
				got := run(t, module, asked, defaults)
				fuel = append(fuel, got.Fuel)
				if string(got.Output) != c.want || got.Panic != nil || got.Fuel != fuel[0] {
					t.Errorf("%s with %+v ended with %q, %v, and fuel %v", c.body, options, got.Output, got.Panic, fuel)
				}
			}
		}
	}
}
