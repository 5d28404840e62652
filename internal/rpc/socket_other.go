//go:build !linux

package rpc

import (
	"net"
	"syscall"
)

// boundSilence has no socket option here; pings end a connection whose data goes unacknowledged.
func boundSilence(_, _ string, _ syscall.RawConn) error { return nil }

// quieten leaves the connection as it is: raw system calls are not a stable interface here.
func quieten(conn net.Conn) net.Conn { return conn }

// lowWaterOf changes nothing: only Linux is known to wake a waiting reader when the mark is lowered.
func lowWaterOf(net.Conn) func(bytes int) { return func(int) {} }
