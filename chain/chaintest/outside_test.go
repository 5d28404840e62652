package chaintest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The module has a path of its own, so the compiler refuses it any of Ferry's internal packages.
func TestLedgerInAnotherModuleConforms(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	checkout, err := filepath.Abs("../..")
	must(err)
	dir := t.TempDir()
	must(os.CopyFS(dir, os.DirFS("../../examples/notary")))
	// It starts from Ferry's own requirements, so that the test needs no network.
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(checkout, name))
		must(err)
		must(os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	run := func(args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir = dir
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("go %s: %v\n%s", args[0], err, output)
		}
		return string(output)
	}
	run("mod", "edit", "-module", "stranger.example/notary",
		"-require", "tidewater.example/ferry@v0.0.0", "-replace", "tidewater.example/ferry="+checkout)
	if output := run("test", "-v", "./..."); !strings.Contains(output, "--- PASS: TestConformance/rotation-r14") {
		t.Fatalf("the suite did not run to its end:\n%s", output)
	}
}
