package testnet

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	// lastRelease is the commit whose networks must upgrade while they run.
	lastRelease = "d3d813ff640ae12605e520a3c43e0123d2b4a292"
	// LastRules are its newest.
	LastRules = 7
)

// BuildLastRelease compiles the program in one of that release's folders from the repository's history.
func BuildLastRelease(t testing.TB, folder string) (binary string) {
	return Build(t, filepath.Join(LastRelease(t), folder))
}

// LastRelease returns a new directory with that release's source.
func LastRelease(t testing.TB) (dir string) { return Source(t, lastRelease) }

// Source returns a new directory with a commit's source.
func Source(t testing.TB, commit string) (dir string) {
	dir = t.TempDir()
	source := filepath.Join(dir, "source.tar")
	run(t, "git", "-C", run(t, "git", "rev-parse", "--show-toplevel"), "archive", "--output", source, commit)
	run(t, "tar", "--extract", "--directory", dir, "--file", source)
	return dir
}

// Build compiles the program in a directory.
func Build(t testing.TB, dir string) (binary string) {
	binary = filepath.Join(t.TempDir(), "ferry")
	run(t, "go", "-C", dir, "build", "-o", binary, ".")
	return binary
}

func run(t testing.TB, command ...string) string {
	output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output))
}
