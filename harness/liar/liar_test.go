package liar_test

import (
	"context"
	"crypto/ed25519"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// node has one call, and shares its record of it with every answer.
type node struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	record *ledgerv1.LookupResponse
}

func truth() *ledgerv1.LookupResponse {
	return &ledgerv1.LookupResponse{Height: 9, Calls: []*ferryv1.CallStatus{
		{Stage: ferryv1.Stage_STAGE_SETTLED, Key: "k", Index: 1, Verdict: ferryv1.Verdict_VERDICT_EXECUTED},
	}}
}

func (n node) Lookup(context.Context, *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	return n.record, nil
}

// serve runs a node under a liar, and returns a link to it that has the key.
func serve(t *testing.T, config liar.Config, key ed25519.PrivateKey) *connect.Client {
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	services, own := connect.NewServer(), identity.NewKey()
	ledgerv1connect.RegisterLedgerServiceHandler(services, node{record: truth()})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		ctx := liar.New(config).Wrap(t.Context())
		if err := rpcserver.Serve(ctx, listener, services, rpcserver.ServerConfig{Key: own}); err != nil {
			t.Error(err)
		}
	})
	link, err := rpc.NewMuxClient(
		rpc.ClientConfig{Address: listener.Addr().String(), Server: identity.Public(own), Key: key})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	return link.Client
}

func TestALiarLiesWhileItIsToldToAndCountsEachLie(t *testing.T) {
	for way, isLie := range map[liar.Way]func(*ledgerv1.LookupResponse, error) bool{
		liar.Forge: func(answer *ledgerv1.LookupResponse, err error) bool {
			return err == nil && !proto.Equal(answer, truth())
		},
		liar.Refuse: func(_ *ledgerv1.LookupResponse, err error) bool { return ledger.Refusal(err) },
	} {
		admin := identity.NewKey()
		link := serve(t, liar.Config{Ways: []liar.Way{way}, Admin: identity.Public(admin)}, admin)
		client := ledgerv1connect.NewLedgerServiceClient(link)
		var lies uint64
		for _, lying := range []bool{false, true, false} {
			told, err := liar.Remote{Link: link}.Set(t.Context(), lying)
			if err != nil || told[way] != lies {
				t.Fatalf("it counted %v after %d %s: %v", told, lies, way, err)
			}
			lies = 0
			for range 20 {
				answer, err := client.Lookup(t.Context(), new(ledgerv1.LookupRequest))
				if lying && !isLie(answer, err) || !lying && !proto.Equal(answer, truth()) {
					t.Fatalf("%s, lying %t: got %v, %v", way, lying, answer, err)
				}
				if lying {
					lies++
				}
			}
		}
	}
}

func TestOnlyTheAdminTellsANodeToLie(t *testing.T) {
	link := serve(t, liar.Config{Admin: identity.Public(identity.NewKey())}, identity.NewKey())
	if _, err := (liar.Remote{Link: link}).Set(t.Context(), true); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stranger got %v", err)
	}
}
