package main

import (
	"os/exec"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
)

// The script takes root and minutes, so nothing else in CI would notice that it no longer builds.
func TestTheHostsScriptFindsAllThatItPatches(t *testing.T) {
	t.Parallel()
	check := exec.CommandContext(t.Context(), need.Program(t, "python3"), "-B", "-c",
		"import build\nfor mode in build.BUGS: build.patched(mode, True)")
	check.Dir = "../../experiments/audit-hosts"
	if said, err := check.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
