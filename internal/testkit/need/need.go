// Package need skips a test whose tool is missing. Where $FERRY_NO_SKIPS is set, as in CI, it fails the test instead.
package need

import (
	"os"
	"os/exec"
	"testing"
)

// Tool ends the test unless a tool was found. advice says how to get it.
func Tool(t testing.TB, found bool, advice string) {
	t.Helper()
	switch {
	case found:
	case os.Getenv("FERRY_NO_SKIPS") != "":
		t.Fatal(advice)
	default:
		t.Skip(advice)
	}
}

// Program returns the path of one that is on PATH.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	Tool(t, err == nil, "this needs "+name+" on PATH, as .ci/run installs it")
	return path
}
