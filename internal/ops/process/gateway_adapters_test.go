package process

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func TestNoGatewayOffLoopbackRunsOnAdaptersThatCannotOutvoteOne(t *testing.T) {
	l := &netfile.Ledger{Name: "shop", Engine: "cosmos"}
	for range netfile.LeastAdapters - 1 {
		l.Nodes = append(l.Nodes, netfile.Node{Address: "adapter.example:7000"})
		p := new(process)
		p.Ledger = l
		if err := runGateway(t.Context(), p); err == nil || !strings.Contains(err.Error(), "needs 3 adapters") {
			t.Errorf("with %d adapters it gave %v", len(l.Nodes), err)
		}
	}
	if l.Nodes = append(l.Nodes, l.Nodes[0]); l.CheckAdapters() != nil {
		t.Error(l.CheckAdapters())
	}
}
