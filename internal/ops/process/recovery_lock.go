package process

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/hint"
)

// excludeRecoveries keeps every other restore and vouch away from some nodes until release. It locks their data
// directories themselves, so it leaves no file, and a crash leaves no lock.
func excludeRecoveries(local []*process) (release func(), err error) {
	var held []*os.File
	release = func() {
		for _, dir := range held {
			_ = dir.Close() // Nothing was written.
		}
	}
	for _, p := range local {
		dir, err := lockDir(p.Layout.NodeData(p.Name))
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = hint.Next(fmt.Errorf("another restore or vouch is at work on %s", p.Name),
				"nothing has changed: wait for that command, or end it and run this again")
		}
		if err != nil {
			release()
			return nil, err
		}
		held = append(held, dir)
	}
	return release, nil
}

func lockDir(path string) (*os.File, error) {
	if err := identity.MakeDirs(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), dir.Close())
	}
	return dir, nil
}
