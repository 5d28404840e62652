package bench

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// sweep waits until its input closes, and removes a directory. It tries again because nodes that are
// being killed may still create a file.
const sweep = `read -r line; for try in 1 2 3 4 5; do rm -rf -- "$0" && exit; sleep 1; done; exit 1`

// scratch makes a temporary directory that goes away however this process ends. A process that is
// killed cleans up nothing, so a shell in a session of its own holds a pipe from it and does the removing.
func scratch() (dir string, remove func() error, err error) {
	if dir, err = os.MkdirTemp("", "ferry-bench-"); err != nil {
		return "", nil, err
	}
	sweeper := exec.Command("/bin/sh", "-c", sweep, dir)
	sweeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := sweeper.StdinPipe()
	if err == nil {
		err = sweeper.Start()
	}
	if err != nil {
		_ = os.Remove(dir)
		return "", nil, err
	}
	return dir, func() error {
		_ = input.Close()
		if err := sweeper.Wait(); err != nil {
			return fmt.Errorf("remove %s: %w", dir, err)
		}
		return nil
	}, nil
}
