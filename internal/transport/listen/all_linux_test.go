package listen

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

func listenOn(t *testing.T, port string, addresses ...string) (net.Listener, error) {
	var ips []netip.Addr
	for _, address := range addresses {
		ips = append(ips, netip.MustParseAddr(address))
	}
	return onAll(t.Context(), net.ListenConfig{}, ips, port)
}

const notThisMachines = "192.0.2.1"

func TestANameIsServedAtEachOfItsAddressesThatTheMachineHas(t *testing.T) {
	listener, err := listenOn(t, "0", notThisMachines, "127.0.0.2", "127.0.0.1", "127.0.0.2")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, address := range []string{"127.0.0.1:" + port, "127.0.0.2:" + port} {
		client, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		served, err := listener.Accept()
		if err != nil || served.LocalAddr().String() != address {
			t.Fatalf("a client of %s was not served: %v", address, err)
		}
		_, _ = client.Close(), served.Close()
	}
	if _, err := listenOn(t, port, "127.0.0.3", "127.0.0.2"); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("an address that is taken gave %v", err)
	}
	_ = listener.Close()
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, Accept gave %v", err)
	}
}

func TestANameWithNoAddressOfTheMachinesIsRefused(t *testing.T) {
	if _, err := listenOn(t, "0", notThisMachines); !errors.Is(err, syscall.EADDRNOTAVAIL) {
		t.Errorf("got %v", err)
	}
}
