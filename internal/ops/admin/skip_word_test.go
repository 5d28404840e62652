package admin

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

// logKeeper is a node whose admins' log has one entry.
type logKeeper struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	entry registry.LogEntry
}

func (k logKeeper) AdminLog(context.Context, *ledgerv1.AdminLogRequest) (*ledgerv1.AdminLogResponse, error) {
	return &ledgerv1.AdminLogResponse{Entries: [][]byte{k.entry.Encode()}, Last: 1}, nil
}

func TestS2ASkipIsReadFromTheLogAndNotFromANoticesSentence(t *testing.T) {
	skipped, other := skip.Call{Handler: "Execute", Index: 2}, skip.Call{Handler: "Execute", Index: 3}
	services := connect.NewServer()
	ledgerv1connect.RegisterLedgerServiceHandler(services,
		logKeeper{entry: registry.LogEntry{Number: 1, Height: 7, Skip: skipped.String()}})
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	config := rpcserver.ServerConfig{Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler)}
	serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
	client, err := ledger.Dial(ledger.Config{
		Key: config.Key, Nodes: []ledger.Node{{Address: listener.Addr().String(), Key: identity.Public(config.Key)}},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	lie := event.Notice{Kind: event.Waived, Text: other.String()}
	for _, call := range []skip.Call{skipped, other} {
		w := skipWatch{Admin: &Admin{Client: client}, order: skip.Order{Call: call}}
		err := w.read(t.Context(), &ledgerv1.Block{Height: 7, Notices: lie.AppendTo(nil)})
		if (w.skippedIn == 7) != (call == skipped) {
			t.Errorf("%v is found skipped in block %d, with %v", call, w.skippedIn, err)
		}
	}
}
