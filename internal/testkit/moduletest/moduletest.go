// Package moduletest builds WebAssembly modules for tests.
package moduletest

import (
	"context"
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/wasm/gobuild"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

var built sync.Map

// Go builds a contract of one of Ferry's own packages, such as "harness/app", once in a process.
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

// Rust builds examples/rust.
func Rust(t testing.TB) []byte {
	t.Helper()
	target := rustTarget(t)
	root, dir := filepath.Dir(output(t, "go", "env", "GOMOD")), t.TempDir()
	output(t, need.Program(t, "cargo"), "build", "--quiet", "--offline", "--release", "--target", target,
		"--target-dir", dir, "--manifest-path", filepath.Join(root, "examples/rust/Cargo.toml"))
	return read(t, filepath.Join(dir, target, "release/titles.wasm"))
}

// RustSource builds a crate of one file.
func RustSource(t testing.TB, source string) []byte {
	t.Helper()
	path := File(t, []byte(source))
	output(t, "rustc", "--target", rustTarget(t), "--crate-type", "cdylib", "--edition", "2021", "-O",
		"-C", "strip=debuginfo", "-o", path+".out", path)
	return read(t, path+".out")
}

func rustTarget(t testing.TB) string {
	t.Helper()
	const target = "wasm32-unknown-unknown"
	library := output(t, need.Program(t, "rustc"), "--print", "target-libdir", "--target", target)
	_, err := os.Stat(library)
	need.Tool(t, err == nil, "this needs Rust's target "+target+", as .ci/run installs it")
	return target
}

// Misread is the text of a module whose Execute answers "right". As wazero 1.12 compiles it, it answers "wrong".
const Misread = `(module (import "ferry" "output" (func $output (param i32 i32)))
  (memory 1) (data (i32.const 0) "rightwrong")
  (func (export "ferry_start") (result i32) (i32.const 2))
  (func (export "ferry_run") (param i32 i32) (result i32)
    (if (i32.lt_s (i32.const 0) (i32.and (i32.load (i32.const 0)) (i32.const 255)))
      (then (call $output (i32.const 0) (i32.const 5)))
      (else (call $output (i32.const 5) (i32.const 5))))
    (i32.const 0)))`

func output(t testing.TB, program string, args ...string) string {
	t.Helper()
	var problems strings.Builder
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stderr = &problems
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, &problems)
	}
	return strings.TrimSpace(string(out))
}

func read(t testing.TB, path string) []byte {
	t.Helper()
	code, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return code
}

// Text assembles a module with wabt's wat2wasm, which leaves the checking to Ferry.
func Text(t testing.TB, text string) []byte {
	t.Helper()
	source := File(t, []byte(text))
	output(t, need.Program(t, "wat2wasm"), "--no-check", "--enable-threads", "--enable-tail-call", source, "-o", source)
	return read(t, source)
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
