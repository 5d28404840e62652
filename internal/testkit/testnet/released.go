package testnet

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// lastRelease is the commit whose networks must upgrade while they run. Its newest rules are broker.OldestRules.
const lastRelease = "3cac4e4d5fbedfeeee0a68695aa2ebb8817f0580"

// BuildLastRelease compiles the program in one of that release's folders from the repository's history.
func BuildLastRelease(t testing.TB, folder string) (binary string) {
	run := func(command ...string) string {
		output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
		if err != nil {
			t.Fatalf("%q: %v\n%s", command, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	dir := t.TempDir()
	source, binary := filepath.Join(dir, "source.tar"), filepath.Join(dir, "ferry")
	run("git", "-C", run("git", "rev-parse", "--show-toplevel"), "archive", "--output", source, lastRelease)
	run("tar", "--extract", "--directory", dir, "--file", source)
	run("go", "-C", filepath.Join(dir, folder), "build", "-o", binary, ".")
	return binary
}
