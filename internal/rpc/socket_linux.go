package rpc

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// boundSilence ends a connection whose data stays unacknowledged. Otherwise retransmission backs off
// for minutes, and the link stays dead that long after a partition heals. Accepted sockets inherit it.
func boundSilence(_, _ string, conn syscall.RawConn) error {
	var setErr error
	err := conn.Control(func(fd uintptr) {
		setErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(cutTimeout.Milliseconds()))
	})
	return errors.Join(err, setErr)
}
