package comet

import (
	"log/slog"
	"os"
	ossignal "os/signal"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"
)

// A node starts a machine every few minutes, for years.
func TestAStoppedMachineLeavesNothingRunning(t *testing.T) {
	hangups := make(chan os.Signal, 1)
	ossignal.Notify(hangups, syscall.SIGHUP)
	defer ossignal.Stop(hangups)
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())

	c, dir := newCouncil(4), t.TempDir()
	log, key := newLogger(t.Context(), slog.New(slog.DiscardHandler)), c.signer(t, dir, c.proposer(5, 1))
	m := must(startMachine(log, logIn(dir), c.epoch, key, 5, nil,
		&outlook{patience: time.Hour}))
	<-m.outputs
	m.stop()

	// A handler that was left with a closed channel would panic before the second signal came.
	for range 2 {
		must(0, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		<-hangups
	}
}
