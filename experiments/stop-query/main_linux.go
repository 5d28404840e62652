// Stop-query tries to end a runaway goroutine from outside, by sending its thread a signal that Go takes for a fault
// and turns into a panic. See journal/bugs/handlers-and-queries-that-never-return.md.
//
//	stop-query spin|recurse|allocate|sleep|lock
//
// It prints "stopped" if the goroutine has panicked and the process is still sound, and otherwise crashes or hangs.
package main

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	sink   []byte //nolint:unused // It keeps the allocations on the heap.
	shared sync.Map
)

var runaways = map[string]func(){
	"spin": func() {
		for i := 1; i > 0; i++ { //nolint:revive // It is meant to spin.
		}
	},
	"recurse": func() { fmt.Println(recurse(0)) },
	"allocate": func() {
		for {
			sink = make([]byte, 64)
		}
	},
	"sleep": func() { time.Sleep(time.Hour) },
	// Libraries keep caches such as this, which the node's own code uses too.
	"lock": func() {
		for {
			shared.Store(1, 1)
		}
	},
}

func recurse(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

// fault queues a SIGFPE for a thread. Go takes any signal that is not marked as sent by kill for the thread's own.
func fault(thread int) {
	const queued = -1
	info := unix.Siginfo{Signo: int32(unix.SIGFPE), Code: queued}
	_, _, failed := unix.Syscall6(unix.SYS_RT_TGSIGQUEUEINFO, uintptr(os.Getpid()), uintptr(thread),
		uintptr(unix.SIGFPE), uintptr(unsafe.Pointer(&info)), 0, 0)
	if failed != 0 {
		panic(failed)
	}
}

func main() {
	threads, ended := make(chan int), make(chan any)
	go func() {
		runtime.LockOSThread()
		defer func() { ended <- recover() }()
		threads <- unix.Gettid()
		runaways[os.Args[1]]()
	}()
	thread := <-threads
	time.Sleep(100 * time.Millisecond)
	fault(thread)
	<-ended
	shared.Store(1, 2)
	fmt.Println("stopped")
}
