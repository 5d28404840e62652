package golden_test

import (
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

// meterReader calls each function of the host, and answers with its clock, which shows the fuel that all of that and
// its input have cost. It loops if its payload begins with "l".
const meterReader = `(module
  (import "ferry" "take" (func $take (param i32)))
  (import "ferry" "get" (func $get (param i32 i32) (result i32)))
  (import "ferry" "set" (func $set (param i32 i32 i32 i32)))
  (import "ferry" "log" (func $log (param i32 i32)))
  (import "ferry" "ask" (func $ask (param i32 i32 i32) (result i32)))
  (import "ferry" "output" (func $output (param i32 i32)))
  (import "ferry" "sha256" (func $sha256 (param i32 i32 i32)))
  (import "ferry" "crc32c" (func $crc32c (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "clock_time_get" (func $clock (param i32 i64 i32) (result i32)))
  (memory 1)
  (func (export "ferry_start") (result i32) (i32.const 2))
  (func (export "ferry_run") (param $handler i32) (param $size i32) (result i32)
    (call $take (i32.const 1000))
    (loop (br_if 0 (i32.eq (i32.load8_u (i32.const 1002)) (i32.const 108))))
    (call $log (i32.const 1000) (local.get $size))
    (call $set (i32.const 0) (i32.const 1) (i32.const 1000) (local.get $size))
    (drop (call $get (i32.const 0) (i32.const 1)))
    (drop (call $ask (i32.const 1) (i32.const 0) (i32.const 0)))
    (call $take (i32.const 100))
    (call $sha256 (i32.const 1000) (local.get $size) (i32.const 8))
    (i32.store (i32.const 40) (call $crc32c (i32.const 1000) (local.get $size)))
    (drop (call $random (i32.const 44) (i32.const 16)))
    (drop (memory.grow (i32.const 1)))
    (drop (call $clock (i32.const 0) (i64.const 0) (i32.const 0)))
    (call $output (i32.const 0) (i32.const 120))
    (i32.const 0)))`

// A module takes the place of b's app. It runs away three times, and then has more calls than a block has fuel for.
func modules(w *world) {
	module, upload := moduletest.Upload("app", moduletest.Text(w, meterReader), 1<<abi.Execute)
	w.change(w.b, upload...)
	w.change(w.b, registry.Change{Module: &registry.ModuleChange{Contract: "app", Activate: &module}})
	w.do(w.a, w.calls("app", 0, "first", "loop", "loop", "loop", "last")...)
	w.carry(1)
	w.is(len(w.a.Outcomes()), 3)
	w.carry(1)
	w.is(len(w.a.Outcomes()), 5)
	limits := registry.ModuleLimits{BlockFuel: 1_000_000}
	w.change(w.b, registry.Change{Module: &registry.ModuleChange{Contract: "app", Limits: &limits}})
	w.do(w.a, w.calls("app", 0, many("call", 30)...)...)
	w.carry(2)
	w.is(len(w.a.Outcomes()), 35)
}
