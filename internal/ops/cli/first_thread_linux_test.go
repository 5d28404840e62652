package cli_test

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestNoWorkRunsOnTheThreadThatGetsSignals(t *testing.T) {
	// Each takes a thread and keeps it, until the idle ones are used up.
	var holding, ended sync.WaitGroup
	const threads = 256
	holding.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if syscall.Gettid() == os.Getpid() {
				t.Error("a goroutine runs on the process's first thread")
			}
			holding.Done()
			holding.Wait()
		})
	}
	ended.Wait()
}
