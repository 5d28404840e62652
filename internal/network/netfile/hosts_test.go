package netfile

import (
	"net"
	"sync"
	"testing"
)

func TestNetworksThatAreNotRunningGetDifferentPorts(t *testing.T) {
	next := func() string {
		// Both start at the last port, so the second has to wrap round too.
		h := hosts{base: lastPort, probe: true, taken: map[string]int{}}
		address := h.address(loopback)
		if h.err != nil {
			t.Fatal(h.err)
		}
		return address
	}
	first, second := next(), next()
	if first == second {
		t.Errorf("both got %s", first)
	}
	listener, err := net.Listen("tcp", first)
	if err != nil {
		t.Fatalf("a server cannot use its port at once: %v", err)
	}
	_ = listener.Close()
}

func TestNetworksMadeAtOnceShareNoPort(t *testing.T) {
	var owners sync.Map
	var networks sync.WaitGroup
	for network := range 8 {
		networks.Go(func() {
			h := hosts{base: firstPort, probe: true, taken: map[string]int{}}
			for range 20 {
				address := h.address(loopback)
				if other, shared := owners.LoadOrStore(address, network); shared {
					t.Errorf("networks %d and %d both got %q", other, network, address)
				}
			}
		})
	}
	networks.Wait()
}

func TestAPortInUseIsSkippedOnALoopbackThatIsNamed(t *testing.T) {
	h, err := newHosts(Plan{Hosts: []string{loopback}})
	if err != nil {
		t.Fatal(err)
	}
	first := h.address(loopback)
	listener, err := net.Listen("tcp", first)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	clear(h.taken)
	if second := h.address(loopback); second == first {
		t.Errorf("%s was dealt while in use", first)
	}
}

func TestGatewaysAreSpreadOverEveryHost(t *testing.T) {
	h, err := newHosts(Plan{Hosts: []string{"a", "b", "c", "d", "e", "f", "g", "h"}})
	if err != nil {
		t.Fatal(err)
	}
	first := map[string]bool{}
	for range 8 {
		first[h.nextNodes(4, 1)[0]] = true
	}
	if len(first) != 8 {
		t.Errorf("eight gateways are on the hosts %v", first)
	}
}
