package netfile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"syscall"
)

// Ports are chosen below every system's ephemeral range. A port inside it that is free now may be
// taken by an outgoing connection before its process starts or while it restarts.
const (
	firstPort = 2000
	lastPort  = 16383
	loopback  = "127.0.0.1"
)

// hosts deals out hosts and ports.
type hosts struct {
	names []string
	turn  int
	base  int
	// probe is set when any ports will do and the network is local, so that those in use are skipped.
	probe bool
	taken map[string]int
	// gateways counts each host's gateways.
	gateways map[string]int
	// err is set once ports have run out.
	err error
}

func newHosts(plan Plan) (*hosts, error) {
	h := &hosts{names: plan.Hosts, base: plan.BasePort, taken: map[string]int{}, gateways: map[string]int{}}
	for _, name := range h.names {
		if !validHost(name) {
			return nil, fmt.Errorf("%.80q is not a host's name or IP", name)
		}
	}
	if len(h.names) == 0 {
		h.names = []string{loopback}
	}
	h.probe = plan.BasePort == 0 && slices.Equal(h.names, []string{loopback})
	if h.base == 0 {
		// Networks on one machine start at different places, even if the other is not running now.
		h.base = firstPort + rand.IntN(lastPort-firstPort-2000)
	}
	return h, nil
}

func (h *hosts) next() string {
	h.turn++
	return h.names[(h.turn-1)%len(h.names)]
}

// nextNodes deals the hosts of a ledger's nodes. Gateways go with the first nodes, so the hosts that
// have the fewest gateways come first.
func (h *hosts) nextNodes(nodes, gateways int) []string {
	dealt := make([]string, nodes)
	for i := range dealt {
		dealt[i] = h.next()
	}
	distinct := dealt[:min(nodes, len(h.names))]
	slices.SortStableFunc(distinct, func(a, b string) int { return h.gateways[a] - h.gateways[b] })
	for i := range gateways {
		h.gateways[dealt[i%nodes]]++
	}
	return dealt
}

func (h *hosts) address(host string) string {
	for {
		port := h.base + h.taken[host]
		if span := lastPort - firstPort + 1; h.probe && h.taken[host] < span {
			port = firstPort + (port-firstPort)%span
		}
		h.taken[host]++
		if port < 1 || port > lastPort {
			h.err = fmt.Errorf("ports from %d on do not fit between 1 and %d, above which outgoing connections may "+
				"take them: choose another base port", h.base, lastPort)
			return ""
		}
		address := net.JoinHostPort(host, strconv.Itoa(port))
		if !h.probe || claim(port) {
			return address
		}
	}
}

// claim takes a loopback port that has neither a listener nor a lingering connection, and holds it for the minute or
// so that a closed connection lingers. It binds as a client, which unlike a listener shares a port with nothing, so
// networks made at the same moment get different ports. A server can listen there at once.
func claim(port int) bool {
	ip := net.ParseIP(loopback)
	scratch, err := net.ListenTCP("tcp", &net.TCPAddr{IP: ip})
	if err != nil {
		return false
	}
	defer scratch.Close()
	client, err := net.DialTCP("tcp", &net.TCPAddr{IP: ip, Port: port}, scratch.Addr().(*net.TCPAddr))
	if err != nil {
		return false
	}
	defer client.Close()
	server, err := scratch.Accept()
	if err != nil {
		return false
	}
	defer server.Close()
	// The end that shuts first is the one that lingers. Close would not shut a socket that a new child still shares.
	return errors.Join(admitListeners(client), client.CloseWrite()) == nil
}

// admitListeners lets a server take a connection's port while that lingers.
func admitListeners(conn *net.TCPConn) (err error) {
	raw, rawErr := conn.SyscallConn()
	if rawErr == nil {
		rawErr = raw.Control(func(fd uintptr) {
			err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
		})
	}
	return errors.Join(rawErr, err)
}
