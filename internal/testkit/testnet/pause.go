package testnet

import (
	"syscall"

	"tidewater.example/ferry/internal/ops/launch"
)

// Pause returns once every thread of a process has stopped. After the signal alone, some may still answer requests.
func (o *Operator) Pause(p *launch.Process) {
	o.Helper()
	o.Must(p.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(p.Pid(), &status, syscall.WUNTRACED, nil)
	if err != nil || status.Exited() || status.Signaled() {
		o.Fatalf("%s did not pause: status %#x, %v", p.Name, status, err)
	}
}
