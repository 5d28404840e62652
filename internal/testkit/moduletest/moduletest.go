// Package moduletest builds WebAssembly modules for tests. Each is built once in a process.
package moduletest

import (
	"context"
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/wasm/gobuild"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

var built sync.Map

// Go builds a contract of one of Ferry's own packages, such as "harness/app".
func Go(t testing.TB, pkg, expression string) []byte {
	t.Helper()
	build, _ := built.LoadOrStore([2]string{pkg, expression}, sync.OnceValues(func() ([]byte, error) {
		return gobuild.Module(context.Background(), ".", "tidewater.example/ferry/"+pkg, expression)
	}))
	code, err := build.(func() ([]byte, error))()
	if err != nil {
		t.Fatal(err)
	}
	return code
}

// Probe is the module of package probe's Contract.
func Probe(t testing.TB) []byte {
	t.Helper()
	return Go(t, "internal/testkit/moduletest/probe", "Contract")
}

// Text assembles a module with wabt's wat2wasm, which leaves the checking to Ferry.
func Text(t testing.TB, text string) []byte {
	t.Helper()
	source := File(t, []byte(text))
	if out, err := exec.CommandContext(t.Context(), "wat2wasm", "--no-check", "--enable-all", source, "-o",
		source).CombinedOutput(); err != nil {
		t.Fatalf("wat2wasm: %v\n%s", err, out)
	}
	code, err := os.ReadFile(source)
	if err != nil {
		t.Fatal(err)
	}
	return code
}

// File writes a module to a file that lasts as long as the test.
func File(t testing.TB, code []byte) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "module.wasm")
	if err := os.WriteFile(path, code, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Upload returns a module's name, and the changes that stage it and send its parts.
func Upload(contract string, code []byte, handlers abi.Set) (registry.Module, []registry.Change) {
	m := registry.Module{Hash: sha256.Sum256(code), Bytes: len(code), Handlers: handlers}
	changes := []registry.Change{{Module: &registry.ModuleChange{Contract: contract, Stage: &m}}}
	for index := range m.Parts() {
		from, to := m.Part(index)
		changes = append(changes, registry.Change{
			ModulePart: &registry.ModulePart{Contract: contract, Module: m.Hash, Index: index, Bytes: code[from:to]},
		})
	}
	return m, changes
}
