package cli

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/dial"
)

func TestAProxyThatIsDownDoesNotShowThatALedgerIsGone(t *testing.T) {
	t.Setenv(dial.ProxyVariable, "http://"+ports.Reserve(t))
	l := &netfile.Ledger{Name: "port", Nodes: []netfile.Node{{Name: "port.node0", Address: "port.invalid:7000"}}}
	if err := checkSilent(t.Context(), new(netfile.Network), l, nil); !errors.Is(err, dial.ErrProxy) {
		t.Errorf("got %v", err)
	}
	if err := checkSilent(t.Context(), new(netfile.Network), l, []string{"port.node0"}); err != nil {
		t.Errorf("with --without, got %v", err)
	}
}
