package netfile

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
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
	// err is set once ports have run out.
	err error
}

func newHosts(plan Plan) (*hosts, error) {
	h := &hosts{names: plan.Hosts, base: plan.BasePort, taken: map[string]int{}}
	for _, name := range h.names {
		if !validHost(name) {
			return nil, fmt.Errorf("%.80q is not a host's name or IP", name)
		}
	}
	if len(h.names) == 0 {
		h.names, h.probe = []string{loopback}, plan.BasePort == 0
	}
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

func (h *hosts) address(host string) string {
	for {
		port := h.base + h.taken[host]
		h.taken[host]++
		if port < 1 || port > lastPort {
			h.err = fmt.Errorf("ports from %d on do not fit between 1 and %d: choose another base port", h.base, lastPort)
			return ""
		}
		address := net.JoinHostPort(host, strconv.Itoa(port))
		if !h.probe {
			return address
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			_ = listener.Close()
			return address
		}
	}
}
