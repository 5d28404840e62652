package rpcserver

import (
	"net"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

// probing counts the ends of this process's connections to a port on which the kernel sends probes.
func (f *fixture) probing(port int) (clients, servers int) {
	descriptors, err := os.ReadDir("/proc/self/fd")
	f.must(err)
	onPort := func(address unix.Sockaddr) bool {
		tcp, _ := address.(*unix.SockaddrInet4)
		return tcp != nil && tcp.Port == port
	}
	for _, descriptor := range descriptors {
		fd, _ := strconv.Atoi(descriptor.Name())
		near, _ := unix.Getsockname(fd)
		far, _ := unix.Getpeername(fd)
		probes, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		switch {
		case probes == 0 || far == nil:
		case onPort(far):
			clients++
		case onPort(near):
			servers++
		}
	}
	return clients, servers
}

func TestOnlyAClientThatAwaitsSomethingProbesItsLedger(t *testing.T) {
	for unprobed, want := range map[bool]int{false: 1, true: 0} {
		f := &fixture{t: t, newClient: rpc.NewMuxClient}
		f.serve()
		f.config.Unprobed = func() bool { return unprobed }
		f.linger(t.Context(), f.dial(identity.NewKey()))
		address, err := net.ResolveTCPAddr("tcp", f.config.Address)
		f.must(err)
		if clients, servers := f.probing(address.Port); clients != want || servers != 0 {
			t.Errorf("with Unprobed %v, %d clients and %d servers probe", unprobed, clients, servers)
		}
	}
}
