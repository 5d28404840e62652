package wasm_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/registry"
)

// unique returns a module that this process has not compiled.
func unique(t *testing.T) (registry.Program, func() []byte) {
	code := moduletest.Text(t, guest(fmt.Sprintf("(data (i32.const 0) %q)", t.TempDir()), ""))
	return registry.Program{Hash: sha256.Sum256(code)}, func() []byte { return code }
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
	if _, err := shelf.Await(hash, code); err != nil || len(files(dir)) != 2 {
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
		"wrong about where a function begins": func(file string, content []byte) error {
			// The magic and the version come before the count of functions, and 8 bytes for each.
			offsets := content[7+int(content[6])+4:]
			copy(offsets[8:16], offsets[:8])
			return os.WriteFile(file, content, 0o600)
		},
		"not writable": func(file string, _ []byte) error {
			_ = os.RemoveAll(filepath.Dir(file))
			return os.WriteFile(filepath.Dir(file), nil, 0o600)
		},
	} {
		dir := t.TempDir()
		hash, code := unique(t)
		if _, err := wasm.LoadKept(code(), wasm.Options{}, wasm.NewShelf(dir, nil).CodeDir(hash)); err != nil {
			t.Fatal(err)
		}
		file := files(dir)[1]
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

func TestSoundCompiledCodeIsUsedAgain(t *testing.T) {
	dir := t.TempDir()
	_, code := unique(t)
	var kept os.FileInfo
	for range 2 {
		if _, err := wasm.LoadKept(code(), wasm.Options{}, dir); err != nil {
			t.Fatal(err)
		}
		kept, _ = os.Stat(files(dir)[1])
		if err := os.Chtimes(files(dir)[1], time.Unix(1, 0), time.Unix(1, 0)); err != nil {
			t.Fatal(err)
		}
	}
	if kept.ModTime().Unix() != 1 {
		t.Error("it was compiled again")
	}
}

func TestM4ANodeRunsNoDamagedCopyOfAModule(t *testing.T) {
	hash, _ := unique(t)
	_, other := unique(t)
	if _, err := wasm.NewShelf("", nil).Await(hash, other); err == nil {
		t.Error("it took another module's code")
	}
}
