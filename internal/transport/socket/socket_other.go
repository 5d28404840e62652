//go:build !linux

package socket

import (
	"net"
	"syscall"
)

// BoundSilence has no socket option here; pings end a connection whose data goes unacknowledged.
func BoundSilence(_, _ string, _ syscall.RawConn) error { return nil }

// quieten leaves the connection as it is: raw system calls are not a stable interface here.
func quieten(conn net.Conn) net.Conn { return conn }

// Quieten does so too.
func Quieten(conn net.Conn) net.Conn { return conn }

// LowWaterOf changes nothing: only Linux is known to wake a waiting reader when that is lowered.
func LowWaterOf(net.Conn) func(bytes int) { return func(int) {} }

// LimitUnsent leaves the kernel's send buffer as the only limit.
func LimitUnsent(net.Conn, int) {}
