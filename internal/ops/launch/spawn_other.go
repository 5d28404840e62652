//go:build unix && !linux

package launch

import (
	"os/exec"
	"syscall"

	"tidewater.example/ferry/internal/network/netfile"
)

func spawn(cmd *exec.Cmd, _ netfile.Role) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}
