package wake

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyALoneThreadKeepsAMillisecondOfSlack(t *testing.T) {
	runtime.LockOSThread()
	defer slackened.Store(slackened.Swap(true))
	defer SetAlone(false)
	for is, want := range map[bool]time.Duration{true: loneSlack, false: usualSlack} {
		SetAlone(is)
		KeepTime()
		if got, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); got != int(want) {
			t.Errorf("alone %v: the slack is %d ns, want %v", is, got, want)
		}
	}
}

func TestEveryThreadThatKeepsComingLosesTheMonitorsSlack(t *testing.T) {
	defer slackened.Store(slackened.Swap(true))
	var threads sync.WaitGroup
	defer threads.Wait()
	for range 8 {
		threads.Go(func() {
			runtime.LockOSThread()
			setSlack(monitorSlack)
			for began := time.Now(); time.Since(began) < time.Minute; runtime.Gosched() {
				KeepTime()
				if has, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); has == int(usualSlack) {
					return
				}
			}
			t.Error("a thread still has it")
		})
	}
}
