package testnet

import (
	"os"
	"os/exec"
	"syscall"
)

// Each of these breaks a network that Running started, and leaves a call from port/echo stuck under key.

// Stall holds lane 7 of the pair port/echo -> customs/desk, whose contract is never ready (R5).
func (o *Operator) Stall(key string) {
	o.Helper()
	o.Expect("admin service add customs/desk stuck --callers port/echo", 0)
	o.Expect("admin service set customs/desk --stall-limit 1h", 0)
	o.Expect("call port/echo customs/desk --lane 7 --detach --key "+key, 0, "stage saved")
	o.Eventually("status", "port/echo -> customs/desk lane 7 1")
}

// Partition silences the one relay, so that nothing passes between the ledgers until heal.
func (o *Operator) Partition(key string) (heal func()) {
	o.Helper()
	relay := o.Group.Process("relay-0")
	o.Pause(relay)
	o.Expect("call port/echo customs/echo --detach --key "+key, 0, "stage saved")
	return func() { o.Must(relay.Signal(syscall.SIGCONT)) }
}

// Freeze restores port from a backup, watermark and all, so that it signs a fork and customs freezes it (R15).
func (o *Operator) Freeze(key string) {
	o.Helper()
	state := []string{o.Layout.NodeData("port.node0"), o.Layout.ProcessKeys("port.node0")}
	o.Stop("port.gateway0", "port.node0")
	for _, dir := range state {
		o.Must(exec.CommandContext(o.Context(), "cp", "-Rp", dir, dir+".backup").Run())
	}
	o.Start()
	o.Expect("call port/echo customs/echo before", 0, "executed")

	// Only its operator's word makes port go on without asking customs, which knows that its data is old.
	o.Stop("relay-0", "port.gateway0", "port.node0", "customs.node0")
	for _, dir := range state {
		o.Must(os.RemoveAll(dir))
		o.Must(os.Rename(dir+".backup", dir))
	}
	o.OK("vouch", "port")
	// The relay comes last: port refuses new calls once it hears an ack of a segment that it has forgotten.
	o.Start("port.node0", "port.gateway0")
	o.Expect("call port/echo customs/echo after --detach --key "+key, 0, "stage saved")
	o.Start()
	o.Eventually("doctor", "frozen route: port -> customs")
}
