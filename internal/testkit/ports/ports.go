// Package ports keeps loopback ports for a test while nothing listens on them. Without that, another test or an
// outgoing connection may take the port of a server that is down, or has yet to start.
package ports

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

// Reserve returns an address on which servers may come and go until the test ends.
func Reserve(t testing.TB) string {
	t.Helper()
	address, err := hold(t, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// Keep does the same for addresses that are already chosen. It passes over any that has a server now, or that is not
// of this machine.
func Keep(t testing.TB, addresses ...string) {
	for _, address := range addresses {
		if host, _, _ := net.SplitHostPort(address); host == "127.0.0.1" {
			_, _ = hold(t, address)
		}
	}
}

// hold opens a connection from an address. The kernel gives such a port to nobody, but a listener may still name it.
func hold(t testing.TB, address string) (string, error) {
	local, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", err
	}
	scratch, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	t.Cleanup(func() { _ = scratch.Close() })
	dialer := net.Dialer{LocalAddr: local, Control: admitListeners}
	conn, err := dialer.DialContext(t.Context(), "tcp", scratch.Addr().String())
	if err != nil {
		return "", err
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn.LocalAddr().String(), nil
}

func admitListeners(_, _ string, raw syscall.RawConn) (err error) {
	rawErr := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	})
	return errors.Join(rawErr, err)
}
