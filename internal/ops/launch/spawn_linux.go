package launch

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/wake"
)

// spawner runs functions on one thread that lives as long as the process, because the kernel sends
// the death signal when the thread that forked ends.
var spawner = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

func spawn(cmd *exec.Cmd, role netfile.Role) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	result := make(chan error)
	spawner() <- func() {
		if role == netfile.RoleLedger || role == netfile.RoleGateway || role == netfile.RoleRelay {
			wake.SlowChildrensMonitors()
			defer wake.RestoreChildrensTimers()
		}
		result <- cmd.Start()
	}
	return <-result
}
