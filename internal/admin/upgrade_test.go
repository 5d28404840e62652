package admin

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/rpc"
)

// sending is how both kinds of node answer the first request of a transaction.
const sending = "a transaction was begun"

type oldNode struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
}

func (oldNode) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return nil, connect.Errorf(connect.CodeFailedPrecondition, sending)
}

type newNode struct{ oldNode }

func (newNode) Evidence(context.Context, *ledgerv1.EvidenceRequest) (*ledgerv1.EvidenceResponse, error) {
	return nil, connect.Errorf(connect.CodeNotFound, "no such peer")
}

// serve runs a node until the test ends. With no handler it is down.
func serve(t *testing.T, name string, handler ledgerv1connect.LedgerServiceHandler) netfile.Node {
	listener, err := rpc.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	key, services, served := identity.NewKey(), connect.NewServer(), make(chan error, 1)
	if handler == nil {
		served <- listener.Close()
	} else {
		ledgerv1connect.RegisterLedgerServiceHandler(services, handler)
		go func() { served <- rpc.Serve(ctx, listener, services, rpc.ServerConfig{Key: key}) }()
	}
	t.Cleanup(func() {
		if stop(); <-served != nil {
			t.Errorf("node %s failed", name)
		}
	})
	return netfile.Node{Name: name, Address: listener.Addr().String(), Key: identity.Public(key)}
}

func TestAChangeIsNotSentWhileANodeIsTooOldToKnowIt(t *testing.T) {
	upgraded, down, old := serve(t, "upgraded", newNode{}), serve(t, "down", nil), serve(t, "old", oldNode{})
	expect := func(change registry.Change, want string, nodes ...netfile.Node) {
		t.Helper()
		a, err := dial(&netfile.Network{Name: "test"}, netfile.Layout{}, &netfile.Ledger{Name: "bank", Nodes: nodes}, identity.NewKey())
		if err != nil {
			t.Fatal(err)
		}
		defer a.Close()
		if _, err := a.Admin(t.Context(), change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", change.Encode(), err, want)
		}
	}
	for _, change := range []registry.Change{{Thaw: &registry.Thaw{Peer: "port"}}, {Trust: &registry.Trust{Peer: "port"}}, {Reseal: "port"}} {
		expect(change, "node old is too old", upgraded, old)
		expect(change, sending, upgraded, down)
	}
	expect(registry.Change{RemoveRelay: "relay-0"}, sending, upgraded, old)
}
