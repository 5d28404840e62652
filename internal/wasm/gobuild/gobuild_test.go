package gobuild_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/wasm/gobuild"
)

// Its time zones bring in the path of the Go installation.
const desk = `package desk

import (
	"time"

	"tidewater.example/ferry/contract"
)

var Desk = contract.Contract{Invoke: func(_ contract.Context, in contract.Invocation) error {
	_, err := time.LoadLocation(in.Key)
	return err
}}
`

func goIn(t *testing.T, dir string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("go %v: %v\n%s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

// project sets up a Go module as the tutorial does, with a checkout of Ferry at a path of its own.
func project(t *testing.T) (dir string) {
	dir, checkout := t.TempDir(), filepath.Join(t.TempDir(), "ferry")
	source := filepath.Dir(goIn(t, ".", "env", "GOMOD"))
	needs, err := os.ReadFile(filepath.Join(source, "go.mod"))
	sums, err2 := os.ReadFile(filepath.Join(source, "go.sum"))
	if err := errors.Join(err, err2, os.Symlink(source, checkout), write(dir, "desk.go", desk),
		write(dir, "go.mod", string(needs)), write(dir, "go.sum", string(sums))); err != nil {
		t.Fatal(err)
	}
	goIn(t, dir, "mod", "edit", "-module", "example.com/desk", "-require", "tidewater.example/ferry@v0.0.0",
		"-replace", "tidewater.example/ferry="+checkout)
	return dir
}

func write(dir, name, text string) error {
	return os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)
}

func build(t *testing.T, dir string) []byte {
	t.Helper()
	module, err := gobuild.Module(t.Context(), dir, ".", "Desk")
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func TestAModulesBytesHoldNoPathOfItsMachine(t *testing.T) {
	authors, approvers := build(t, project(t)), build(t, project(t))
	if !bytes.Equal(authors, approvers) {
		t.Error("two checkouts of the same source give different modules")
	}
	if root := goIn(t, ".", "env", "GOROOT"); bytes.Contains(authors, []byte(root)) {
		t.Errorf("the module holds %s", root)
	}
}

func TestAVendoredContractIsToldWhatItLacksAndThenBuilds(t *testing.T) {
	dir := project(t)
	plain := build(t, dir)
	goIn(t, dir, "mod", "vendor")
	if _, err := gobuild.Module(t.Context(), dir, ".", "Desk"); !errors.Is(err, gobuild.ErrNoGuest) {
		t.Fatalf("it ended with %v", err)
	}
	tools := "//go:build tools\n\npackage desk\n\nimport _ \"" + gobuild.Guest + "\"\n"
	if err := write(dir, "tools.go", tools); err != nil {
		t.Fatal(err)
	}
	goIn(t, dir, "mod", "vendor")
	if !bytes.Equal(build(t, dir), plain) {
		t.Error("vendoring changes the module")
	}
}
