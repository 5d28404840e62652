package socket

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// BoundSilence ends a connection whose data stays unacknowledged. Otherwise retransmission backs off
// for minutes, and the link stays dead that long after a partition heals. Accepted sockets inherit it.
func BoundSilence(_, _ string, conn syscall.RawConn) error {
	var setErr error
	err := conn.Control(func(fd uintptr) {
		setErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(CutTimeout.Milliseconds()))
	})
	return errors.Join(err, setErr)
}

// LimitUnsent has the writer of a connection from Tune wait while the kernel has so many bytes that it has yet to send.
func LimitUnsent(tuned net.Conn, bytes int) {
	if quiet, is := tuned.(*gatheringConn).Conn.(*quietConn); is {
		_ = quiet.socket.Control(func(fd uintptr) { // It fails only on a closed connection.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
		})
	}
}

// Widen gives the connection a receive buffer for so many bytes. It is for one that nothing is reading yet.
// The kernel makes room for a low-water mark, and keeps it. SO_RCVBUF is capped far lower, and would end its tuning.
func (c *gatheringConn) Widen(bytes int) {
	if quiet, is := c.Conn.(*quietConn); is {
		setLowWater := LowWaterOf(quiet.Conn)
		setLowWater(bytes)
		setLowWater(1)
	}
}
