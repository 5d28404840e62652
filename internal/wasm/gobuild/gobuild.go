// Package gobuild makes a WebAssembly module of a contract in Go, with the Go toolchain.
package gobuild

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Guest is the package that every module is built with.
const Guest = "tidewater.example/ferry/contract/guest"

// ErrNoGuest is for a Go module that cannot import Guest, as a rule because it vendors only what its own code imports.
var ErrNoGuest = errors.New("the Go module lacks " + Guest)

const mainFile = `package main

import (
	"` + Guest + `"

	source %q
)

func init() { guest.Serve(source.%s) }

func main() {}
`

// Module builds the contract that an expression in a package gives, such as Titles or Contracts()["bank"]. The package
// is named as for go build, from the directory dir. The same source and toolchain give the same bytes anywhere.
func Module(ctx context.Context, dir, pkg, expression string) ([]byte, error) {
	listed, err := run(ctx, dir, "list", "-f", "{{.Name}}\n{{.ImportPath}}\n{{.Dir}}", "--", pkg)
	if err != nil {
		return nil, err
	}
	found := strings.Split(strings.TrimSpace(listed), "\n")
	if len(found) != 3 || found[0] == "main" {
		return nil, fmt.Errorf("%s must name one package, other than main", pkg)
	}
	if _, err := run(ctx, dir, "list", "--", Guest); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoGuest, err)
	}
	scratch, err := os.MkdirTemp("", "ferry-contract")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	// The main package seems to lie in the working directory, whose go.mod then applies, and nothing is written there.
	seeming, err := filepath.Abs(filepath.Join(dir, "ferry-module", "main.go"))
	if err != nil {
		return nil, err
	}
	source, overlay := filepath.Join(scratch, "main.go"), filepath.Join(scratch, "overlay.json")
	replaced, _ := json.Marshal(map[string]any{"Replace": map[string]string{seeming: source}}) // strings
	for path, content := range map[string][]byte{
		source: fmt.Appendf(nil, mainFile, found[1], expression), overlay: replaced,
	} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return nil, err
		}
	}
	return link(ctx, dir, overlay, seeming, scratch)
}

// link does what go build would, but leaves out Go's build information, which has the path of each replaced module.
func link(ctx context.Context, dir, overlay, main, scratch string) ([]byte, error) {
	listed, err := run(ctx, dir, "list", "-overlay", overlay, "-buildmode=c-shared", "-trimpath", "-buildvcs=false",
		"-export", "-deps", "-json=ImportPath,Export,DefaultGODEBUG", main)
	if err != nil {
		return nil, err
	}
	// The main package comes last.
	var last struct{ ImportPath, Export, DefaultGODEBUG string }
	var archives []byte
	for packages := json.NewDecoder(strings.NewReader(listed)); packages.More(); {
		last.Export = ""
		if err := packages.Decode(&last); err != nil {
			return nil, err
		} else if last.Export != "" {
			archives = fmt.Appendf(archives, "packagefile %s=%s\n", last.ImportPath, last.Export)
		}
	}
	config, module := filepath.Join(scratch, "importcfg"), filepath.Join(scratch, "module.wasm")
	if err := os.WriteFile(config, archives, 0o600); err != nil {
		return nil, err
	}
	linker, err := run(ctx, dir, "tool", "-n", "link")
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, strings.TrimSpace(linker), "-importcfg", config, "-buildmode=c-shared", "-s",
		"-buildid=", "-X", "runtime.godebugDefault="+last.DefaultGODEBUG, "-o", module, last.Export)
	// The linker would write that path into the module too.
	if _, err := forWasm(cmd, "link", "GOROOT="); err != nil {
		return nil, err
	}
	return os.ReadFile(module)
}

func run(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = dir
	return forWasm(cmd, args[0])
}

func forWasm(cmd *exec.Cmd, step string, variables ...string) (string, error) {
	var problems bytes.Buffer
	cmd.Stderr = &problems
	cmd.Env = append(append(cmd.Environ(), "GOOS=wasip1", "GOARCH=wasm", "GOWASM=", "CGO_ENABLED=0"), variables...)
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", step, err, bytes.TrimSpace(problems.Bytes()))
	}
	return string(out), nil
}
