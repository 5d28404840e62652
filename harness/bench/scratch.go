package bench

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// sweep waits until its input closes, and removes a directory. It tries again because nodes that are
// being killed may still create a file.
const sweep = `read -r line; for try in 1 2 3 4 5; do rm -rf -- "$0" && exit; sleep 1; done; exit 1`

// memoryRoot is where a directory is lost at a reboot, or "" for the system's temporary directory.
func memoryRoot() string {
	if runtime.GOOS != "linux" {
		return os.Getenv("FERRY_MEMORY")
	}
	return cmp.Or(os.Getenv("FERRY_MEMORY"), "/dev/shm")
}

// scratch makes a temporary directory that goes away however this process ends. A process that is
// killed cleans up nothing, so a shell in a session of its own holds a pipe from it and does the removing.
func scratch(parent string) (dir string, remove func() error, err error) {
	if dir, err = os.MkdirTemp(parent, "ferry-bench-"); err != nil {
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
