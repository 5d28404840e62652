//go:build !cgo

package wake

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSlowMonitorReachesOtherThreads(t *testing.T) {
	before, after, got := make(chan struct{}), make(chan struct{}), make(chan int)
	go func() {
		runtime.LockOSThread()
		close(before)
		<-after
		nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		got <- nanoseconds
	}()
	<-before
	SlowMonitor()
	close(after)
	if nanoseconds := <-got; nanoseconds != int(monitorSlack) {
		t.Errorf("a thread that was already running has a slack of %d ns", nanoseconds)
	}
}
