//go:build !linux

package rpc

import "syscall"

// boundSilence has no socket option here; pings end a connection whose data goes unacknowledged.
func boundSilence(_, _ string, _ syscall.RawConn) error { return nil }
