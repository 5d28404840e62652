package bft

import (
	"os"
	ossignal "os/signal"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// A node starts a machine every few minutes, for years.
func TestAStoppedMachineLeavesNothingRunning(t *testing.T) {
	hangups := make(chan os.Signal, 1)
	ossignal.Notify(hangups, syscall.SIGHUP)
	defer ossignal.Stop(hangups)
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())

	m := newCouncil(4).starter(t, 5, nil, decide.Outlook{Patience: time.Hour})()
	<-m.Outputs
	m.Stop()

	// A handler that was left with a closed channel would panic before the second signal came.
	for range 2 {
		must(0, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		<-hangups
	}
}
