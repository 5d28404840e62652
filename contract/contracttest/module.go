package contracttest

import (
	"os"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/registry"
)

// Limits are those that `ferry admin contract limit` sets for one run. Each that is zero has its default.
type Limits struct {
	Fuel      int64
	MemoryMiB int
}

// Module returns the contract in a WebAssembly file, for New. Its handlers are metered as on a ledger, so they run out
// of fuel, memory or stack exactly where they will once the file is deployed. A file that no ledger would take
// fails the test.
func Module(t testing.TB, path string, limits Limits) contract.Contract {
	t.Helper()
	within := registry.ModuleLimits{Fuel: limits.Fuel, MemoryMiB: limits.MemoryMiB}.Or(registry.DefaultModuleLimits)
	if err := within.Validate(); err != nil {
		t.Fatal(err)
	}
	code, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	module, err := wasm.Load(code, wasm.Options{})
	if err != nil {
		t.Fatalf("%s cannot be deployed: %v", path, err)
	}
	return module.Contract(within.OfRun())
}
