package sighting

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/route"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachLedgerIsShownItsOwnLatestForEachRoot(t *testing.T) {
	own, port, quiet := identity.NewKey(), identity.NewKey(), slog.New(slog.DiscardHandler)
	config := Config{File: filepath.Join(t.TempDir(), "book"), LedgerOf: func(key identity.PublicKey) string {
		return map[identity.PublicKey]string{identity.Public(port): "port"}[key]
	}}
	must(t, os.WriteFile(config.File, []byte(`{"port":[{"ro`), 0o600))
	book := Open(config, quiet)
	note := func(peer string, root byte, segment uint64) {
		book.Note(route.TrustRoot{Data: []byte{root}}, &route.Heading{
			Seal:  route.Seal{Source: peer, Head: route.Cursor{Segment: segment}},
			Proof: route.Proof{Attestation: fmt.Append(nil, segment)},
		})
	}
	for root := range byte(keptRoots + 1) {
		note("port", root, 10*uint64(root)+2)
		note("port", root, 10*uint64(root)+1)
	}
	note("bank", 1, 7)
	must(t, book.write())

	services := connect.NewServer()
	Open(config, quiet).Register(services)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		served <- rpcserver.Serve(ctx, listener, services, rpcserver.ServerConfig{Key: own, Logger: quiet})
	}()
	node := ledger.Node{Address: listener.Addr().String(), Key: identity.Public(own)}
	if got, err := Ask(ctx, node, port); fmt.Sprintf("%s", got) != "[12 22 32 42 52 62 72 82]" {
		t.Errorf("got %s, %v", got, err)
	}
	if _, err := Ask(ctx, node, identity.NewKey()); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stranger got %v", err)
	}
	cancel()
	must(t, <-served)
}
