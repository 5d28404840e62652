package ports

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestServersComeAndGoOnAPortThatNoConnectionCanTake(t *testing.T) {
	address := Reserve(t)
	other, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	for range 2 {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		_ = listener.Close()
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial while the server is down: %v", err)
		}
		thief := net.Dialer{LocalAddr: listener.Addr()}
		if _, err := thief.Dial("tcp", other.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a connection from the port: %v", err)
		}
	}
}
