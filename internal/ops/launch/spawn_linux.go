package launch

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"tidewater.example/ferry/internal/transport/wake"
)

// spawner runs functions on one thread that lives as long as the process, because the kernel sends
// the death signal when the thread that forked ends.
var spawner = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		wake.SlowChildrensMonitors()
		for f := range work {
			f()
		}
	}()
	return work
})

func spawn(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	result := make(chan error)
	spawner() <- func() { result <- cmd.Start() }
	return <-result
}
