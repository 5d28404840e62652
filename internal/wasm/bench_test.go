package wasm_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/moduletest/probe"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

// BenchmarkTheScenariosApp runs the Execute of harness/app, natively and as a module.
func BenchmarkTheScenariosApp(b *testing.B) {
	module := load(b, moduletest.Go(b, "harness/app", "Contract()"), wasm.Options{})
	for _, spec := range []app.Spec{{}, {PayloadBytes: 5000, ResultBytes: 900}, {ExecuteUs: 20}} {
		call := contract.Call{Pair: pair, Index: 1, Payload: app.AppendPayload(nil, 1, spec)}
		name := fmt.Sprintf("%dB-%dus", spec.PayloadBytes, spec.ExecuteUs)
		b.Run(name+"/native", func(b *testing.B) { natively(b, app.Contract(), call) })
		b.Run(name+"/module", func(b *testing.B) {
			benchmark(b, module, abi.Run{Handler: abi.Execute, Input: abi.Record{Call: call}})
		})
	}
}

// BenchmarkTheProbe has the cost of parsing JSON, and of each way to run away.
func BenchmarkTheProbe(b *testing.B) {
	module := load(b, moduletest.Probe(b), wasm.Options{})
	for _, order := range []string{
		"count", "json 100", "json 5000", "digest 5000", "sha256 5000", "loop", "recurse", "allocate", "churn", "read",
	} {
		if runaways[order] == "" {
			b.Run(order+"/native", func(b *testing.B) { natively(b, probe.Contract, execution(order).Input.Call) })
		}
		b.Run(order+"/module", func(b *testing.B) { benchmark(b, module, execution(order)) })
	}
}

func natively(b *testing.B, c contract.Contract, call contract.Call) {
	for ctx := newState().quiet(); b.Loop(); {
		if _, err := c.Execute(ctx, call); err != nil {
			b.Fatal(err)
		}
	}
}

func benchmark(b *testing.B, module *wasm.Module, run abi.Run) {
	ctx := newState()
	var result abi.Result
	for b.Loop() {
		var err error
		run.State = ctx.quiet()
		if result, err = module.Run(run, registry.DefaultModuleLimits.OfRun()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(result.Fuel), "fuel/op")
}
