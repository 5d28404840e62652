// Package gobuild makes a WebAssembly module of a contract in Go, with the Go toolchain.
package gobuild

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const mainFile = `package main

import (
	"tidewater.example/ferry/contract/guest"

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
	module := filepath.Join(scratch, "module.wasm")
	if _, err := run(ctx, dir, "build", "-overlay", overlay, "-buildmode=c-shared", "-trimpath", "-buildvcs=false",
		"-ldflags=-s -buildid=", "-o", module, seeming); err != nil {
		return nil, err
	}
	return os.ReadFile(module)
}

func run(ctx context.Context, dir string, args ...string) (string, error) {
	var problems bytes.Buffer
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir, cmd.Stderr = dir, &problems
	cmd.Env = append(cmd.Environ(), "GOOS=wasip1", "GOARCH=wasm", "GOWASM=", "CGO_ENABLED=0")
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, bytes.TrimSpace(problems.Bytes()))
	}
	return string(out), nil
}
