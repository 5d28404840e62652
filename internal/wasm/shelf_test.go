package wasm_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/registry"
)

// unique returns a module that this process has not compiled.
func unique(t *testing.T) (registry.Key, func() []byte) {
	code := moduletest.Text(t, guest(fmt.Sprintf("(data (i32.const 0) %q)", t.TempDir()), ""))
	return sha256.Sum256(code), func() []byte { return code }
}

func files(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestAShelfKeepsCompiledCodeOnlyForItsLedgersModules(t *testing.T) {
	dir := t.TempDir()
	shelf := wasm.NewShelf(dir, nil)
	hash, code := unique(t)
	if _, err := shelf.Await(hash, code); err != nil || len(files(dir)) != 1 {
		t.Fatalf("got %v, and the files %q", err, files(dir))
	}
	shelf.Stock(nil, nil)
	if module, _ := shelf.Peek(hash); module != nil || len(files(dir)) != 0 {
		t.Errorf("it still has %v, and the files %q", module, files(dir))
	}
}

func TestM4ABadDiskRefusesNoModule(t *testing.T) {
	for name, damage := range map[string]func(file string, content []byte) error{
		"cut short": func(file string, content []byte) error {
			return os.WriteFile(file, content[:len(content)/2], 0o600)
		},
		"changed": func(file string, content []byte) error {
			content[len(content)/2]++
			return os.WriteFile(file, content, 0o600)
		},
		"not writable": func(file string, _ []byte) error {
			_ = os.RemoveAll(filepath.Dir(file))
			return os.WriteFile(filepath.Dir(file), nil, 0o600)
		},
	} {
		dir := t.TempDir()
		hash, code := unique(t)
		load(t, code(), wasm.Options{CacheDir: filepath.Join(dir, "modules", hash.String())})
		file := files(dir)[0]
		content, _ := os.ReadFile(file)
		if err := damage(file, content); err != nil {
			t.Fatal(err)
		}
		module, err := wasm.NewShelf(dir, nil).Await(hash, code)
		if err != nil {
			t.Fatalf("with its cache %s: %v", name, err)
		}
		if got, err := module.Run(execution(""), defaults); err != nil || got.Status != 0 {
			t.Errorf("with its cache %s, a run gave %+v, %v", name, got, err)
		}
	}
}

func TestM4ANodeRunsNoDamagedCopyOfAModule(t *testing.T) {
	hash, _ := unique(t)
	_, other := unique(t)
	if _, err := wasm.NewShelf("", nil).Await(hash, other); err == nil {
		t.Error("it took another module's code")
	}
}
