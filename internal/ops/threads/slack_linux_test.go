//go:build !cgo

package threads

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSlackenReachesOtherThreads(t *testing.T) {
	before, after, got := make(chan struct{}), make(chan struct{}), make(chan int)
	go func() {
		runtime.LockOSThread()
		close(before)
		<-after
		nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		got <- nanoseconds
	}()
	<-before
	Slacken()
	close(after)
	if nanoseconds := <-got; nanoseconds != int(slack) {
		t.Errorf("a thread that was already running has a slack of %d ns", nanoseconds)
	}
}
