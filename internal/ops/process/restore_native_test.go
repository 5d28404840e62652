package process

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/wasm"
)

func TestM4ARestoreCopiesNoNativeCode(t *testing.T) {
	from, dir := t.TempDir(), t.TempDir()
	for _, name := range []string{wasm.NativeDir, "ledger"} {
		if err := os.MkdirAll(filepath.Join(from, name, "something"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if err := stage(dir, from); err != nil {
		t.Fatal(err)
	}
	if copied, _ := os.ReadDir(filepath.Join(dir, incomingDir)); len(copied) != 1 || copied[0].Name() != "ledger" {
		t.Errorf("it copied %v", copied)
	}
}
