package docs_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestPostgresTutorial(t *testing.T) {
	t.Parallel()
	server, programs := pgtest.New(t), t.TempDir()
	checkout, err := filepath.Abs("..")
	must(t, err)
	binary, err := os.Executable()
	must(t, err)
	must(t, os.Symlink(binary, filepath.Join(programs, "ferry")))
	term := &terminal{T: t, dir: t.TempDir(), env: append(testnet.New(t).Command(t.Context()).Env,
		"FERRY="+checkout, "FERRY_DIR=", "PGHOST="+server.Dir, "PGUSER=ferry", "PSQLRC=/dev/null",
		"PATH="+programs+":"+server.Programs+":"+os.Getenv("PATH"))}
	term.follow("apps/postgres-tutorial.md")
}
