package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestThreadsThatOutnumberTheCoresWaitForThem(t *testing.T) {
	if self, err := procfs.Self(); err != nil {
		t.Skip(err)
	} else if stat, _ := self.Schedstat(); stat.RunTimeslices == 0 {
		t.Skip("the kernel keeps no such counts")
	}
	spinners := 4 * runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(spinners + 1))
	var wait CoreWait
	if first := wait.Mean(); first != 0 {
		t.Errorf("the first reading is %v", first)
	}
	var over atomic.Bool
	var spinning sync.WaitGroup
	defer spinning.Wait()
	defer over.Store(true)
	for range spinners {
		spinning.Go(func() {
			for !over.Load() {
				continue
			}
		})
	}
	time.Sleep(readEvery)
	if mean := wait.Mean(); mean < time.Millisecond {
		t.Errorf("with four threads for each core, a turn waits %v", mean)
	}
}
