package sim

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm wakes a goroutine on time. In an idle process a Go timer fires up to a millisecond late,
// because the runtime waits in whole milliseconds, and each late millisecond makes about one call in
// a thousand miss its next block. A timerfd wakes the same wait through the network poller.
type alarm struct {
	fd   int
	file *os.File
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	return &alarm{fd: fd, file: os.NewFile(uintptr(fd), "timerfd")}, nil
}

// wait returns at t, and never before.
func (a *alarm) wait(t time.Time) error {
	left := time.Until(t)
	if left <= 0 {
		return nil
	}
	// A busy process runs its timers more often than it polls, so the deadline may come first.
	err := errors.Join(unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil),
		a.file.SetReadDeadline(t))
	if err != nil {
		return err
	}
	var expirations [8]byte
	if _, err := a.file.Read(expirations[:]); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (a *alarm) close() error { return a.file.Close() }
