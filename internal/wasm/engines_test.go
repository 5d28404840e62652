package wasm_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
)

// transcript has the result, the effects and the fuel of many runs.
func transcript(t *testing.T, module *wasm.Module) (lines []string) {
	limits := abi.Limits{Fuel: defaults.Fuel / 2, MemoryMiB: defaults.MemoryMiB}
	for _, order := range slices.Concat(tame, slices.Sorted(maps.Keys(runaways)), []string{"wander", "Timer:count"}) {
		for _, handler := range []abi.Handler{abi.Execute, abi.Invoke, abi.Query} {
			asked := execution(order)
			asked.Handler = handler
			got := run(t, module, asked, limits)
			lines = append(lines, fmt.Sprintf("run %d of %.20q: status %d, fuel %d, %.60q, %x", handler, order,
				got.Status, got.Fuel, got.Output, sha256.Sum256(fmt.Append(got.Output, asked.State.(*state).did))))
		}
	}
	return lines
}

func TestM2TheCompilerAndTheInterpreterAgree(t *testing.T) {
	t.Parallel()
	compiled := transcript(t, probeModule(t))
	for i, interpreted := range transcript(t, load(t, moduletest.Probe(t), wasm.Options{Interpreter: true})) {
		if interpreted != compiled[i] {
			t.Errorf("the compiler gave\n%s, and the interpreter\n%s", compiled[i], interpreted)
		}
	}
}

// moduleVariable makes the test below print the transcript of the module that it names.
const moduleVariable = "FERRY_TEST_TRANSCRIPT"

// The other processor runs the Go and the Rust module, and the instrumenter's generated ones against their pinned fuel.
func TestM2AnotherProcessorAgrees(t *testing.T) {
	if path := os.Getenv(moduleVariable); path != "" {
		code, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Println(strings.Join(transcript(t, load(t, code, wasm.Options{})), "\n"))
		return
	}
	t.Parallel()
	other, emulator := "arm64", "qemu-aarch64"
	if runtime.GOARCH == other {
		other, emulator = "amd64", "qemu-x86_64"
	}
	emulator = need.Program(t, emulator)
	command := func(t *testing.T, env []string, program string, args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Env = append(cmd.Environ(), env...)
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", program, err, out[max(0, len(out)-20_000):])
		}
		return string(out)
	}
	dir := t.TempDir()
	command(t, []string{"GOARCH=" + other, "CGO_ENABLED=0"}, "go", "test", "-c", "-o", dir, ".", "./meter")
	// passes runs a test of a binary there. The emulator's own arguments come first.
	passes := func(name string, module func(testing.TB) []byte, emulator string, args ...string) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var env []string
			if module != nil {
				env = []string{moduleVariable + "=" + moduletest.File(t, module(t))}
			}
			if out := command(t, env, emulator, append(args, "-test.v", "-test.run", name)...); !strings.Contains(out,
				"--- PASS: "+name+" ") {
				t.Errorf("it did not run:\n%s", out)
			}
		})
	}
	meterTests, wasmTests := filepath.Join(dir, "meter.test"), filepath.Join(dir, "wasm.test")
	passes("TestAMeteredModuleDoesWhatItDidBefore", nil, emulator, meterTests)
	passes("TestM2TheCompilerComputesCrowdedModulesRightly", nil, emulator, meterTests, "-crowds", "150")
	passes("TestM2TheCompilersKnownFaultsAreAvoided", nil, emulator, wasmTests)
	passes("TestM2TheCompilerComputesRustRightly", randomRust, emulator, wasmTests)
	passes("TestM2TheCompilerComputesGoRightly", workout, emulator, wasmTests, "-rounds", "4")
	if other == "arm64" { // The compiler has other code for an amd64 with no LZCNT or BMI1, as some virtual ones are.
		passes("TestM2TheCompilersKnownFaultsAreAvoided", nil, need.Program(t, "qemu-x86_64"),
			"-cpu", "Nehalem", os.Args[0])
	}
	for name, build := range map[string]func(testing.TB) []byte{"Go": moduletest.Probe, "Rust": moduletest.Rust} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			code := build(t)
			theirs := command(t, []string{moduleVariable + "=" + moduletest.File(t, code)}, emulator,
				wasmTests, "-test.run", "TestM2AnotherProcessorAgrees")
			for _, line := range transcript(t, load(t, code, wasm.Options{})) {
				if !strings.Contains(theirs, line+"\n") {
					t.Fatalf("this processor gave\n%s, and %s gave\n%s", line, other, theirs)
				}
			}
		})
	}
}
