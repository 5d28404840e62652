package comet_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
)

// hangingLog never returns from a line that the driver writes.
type hangingLog struct{}

func (hangingLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("caught up, and answering")) {
		<-context.Background().Done()
	}
	return len(line), nil
}

func TestADriverThatHangsEndsItsProcessWithEveryStack(t *testing.T) {
	const asNode = "FERRY_TEST_HANG"
	if os.Getenv(asNode) != "" {
		comet.HurryWatchdog()
		c := startCluster(t, 1, func(_ int, cfg *comet.Config) {
			cfg.Logger = slog.New(slog.NewTextHandler(hangingLog{}, nil))
		})
		<-c.ctx.Done()
		return
	}
	t.Parallel()
	node := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "90s")
	node.Env = append(os.Environ(), asNode+"=1", "TMPDIR="+t.TempDir())
	output, err := node.CombinedOutput()
	for _, want := range []string{"the engine's loop is stuck", "comet/driver.go"} {
		if err == nil || !bytes.Contains(output, []byte(want)) {
			t.Fatalf("it ended with %v, and without %q:\n%.2000s", err, want, output)
		}
	}
}
