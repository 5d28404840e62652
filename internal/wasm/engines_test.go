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
	t.Run("generated", func(t *testing.T) {
		t.Parallel()
		const name = "TestAMeteredModuleDoesWhatItDidBefore"
		out := command(t, nil, emulator, filepath.Join(dir, "meter.test"), "-test.v", "-test.run", name)
		if !strings.Contains(out, "--- PASS: "+name+" ") {
			t.Errorf("it did not run:\n%s", out)
		}
	})
	for name, build := range map[string]func(testing.TB) []byte{"Go": moduletest.Probe, "Rust": moduletest.Rust} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			code := build(t)
			theirs := command(t, []string{moduleVariable + "=" + moduletest.File(t, code)}, emulator,
				filepath.Join(dir, "wasm.test"), "-test.run", "TestM2AnotherProcessorAgrees")
			for _, line := range transcript(t, load(t, code, wasm.Options{})) {
				if !strings.Contains(theirs, line+"\n") {
					t.Fatalf("this processor gave\n%s, and %s gave\n%s", line, other, theirs)
				}
			}
		})
	}
}
