package cli_test

import (
	"fmt"
	"os"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestInALargeNetworkOnlyLedgersThatHaveHadCallsAreAsked(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs"))
	n.OK("call", "port/echo", "customs/echo", "tea")
	n.Must(os.Remove(n.Layout.AdminKey("customs")))
	n.Stop("customs.node0")
	// The strangers are listed at the address of port's node, which has another key.
	for i := range 100 {
		stranger := netfile.Ledger{Name: fmt.Sprint("m", i), Engine: netfile.Sim}
		address := n.Network.Ledger("port").Nodes[0].Address
		stranger.Nodes = []netfile.Node{{Name: stranger.Name + ".node0", Address: address, Key: identity.PublicKey{1}}}
		n.Network.Ledgers = append(n.Network.Ledgers, stranger)
	}
	in, err := inspect.Open(n.Network, n.Layout)
	n.Must(err)
	defer in.Close()
	all := in.Snapshot(n.Ctx)
	if peer, stranger := all.Ledger("customs"), all.Ledger("m7"); peer.Unreachable == "" || !stranger.Unasked {
		t.Errorf("the peer is %+v, and a stranger %+v", peer, stranger)
	}
	if named := in.Snapshot(n.Ctx, "port", "m7").Ledger("m7"); named.Unreachable == "" {
		t.Errorf("a stranger that was named is %+v", named)
	}
}
