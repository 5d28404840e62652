package sighting

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachLedgerIsShownItsOwnLatestForEachRoot(t *testing.T) {
	own, port, quiet := identity.NewKey(), identity.NewKey(), slog.New(slog.DiscardHandler)
	config := Config{File: filepath.Join(t.TempDir(), "book"), LedgersOf: func(key identity.PublicKey) []string {
		return map[identity.PublicKey][]string{identity.Public(port): {"port"}}[key]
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
	ended, end := context.WithCancel(t.Context())
	end()
	book.Run(ended)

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
	if got, err := Ask(ctx, node, port, Question{}); fmt.Sprintf("%s", got) != "[12 22 32 42 52 62 72 82]" {
		t.Errorf("got %s, %v", got, err)
	}
	_, err = Ask(ctx, node, identity.NewKey(), Question{Height: 1})
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stranger got %v", err)
	}
	cancel()
	must(t, <-served)
}

func TestNoNodeSpoilsTheHandoversThatAnotherLeftOrItsOwnLaterOnes(t *testing.T) {
	sound, liar, successor := identity.PublicKey{1}, identity.PublicKey{2}, identity.PublicKey{3}
	nodes := map[identity.PublicKey][]string{sound: {"port"}, liar: {"port"}, successor: {"port"}}
	book := Open(Config{
		File:      filepath.Join(t.TempDir(), "book"),
		LedgersOf: func(key identity.PublicKey) []string { return nodes[key] },
	}, slog.New(slog.DiscardHandler))
	list := func(size int, heights ...uint64) *sightingv1.KeepRequest {
		var handovers []*sightingv1.Handover
		for _, height := range heights {
			handovers = append(handovers, &sightingv1.Handover{
				Height: height, TimeUnixMs: int64(height),
				Attestation: append(fmt.Append(nil, height), make([]byte, size)...),
			})
		}
		return listOf(handovers)
	}
	expect := func(from uint64, want string) {
		t.Helper()
		handovers, err := book.handoversFrom(t.Context(), "port", from)
		must(t, err)
		if got := fmt.Sprintf("%s", handovers); got != want {
			t.Errorf("from block %d: got %.80s, want %s", from, got, want)
		}
	}
	must(t, book.keep("port", sound, list(0, 10, 20, 30)))
	must(t, book.keep("port", sound, list(0, 10)))
	must(t, book.keep("port", liar, list(limit.AttestationBytes, 99)))
	expect(1, "[10]")
	expect(20, "[20]")
	expect(21, "[30]")
	expect(31, "[]")

	long := list(mostListBytes/3, 10, 20, 30, 40)
	if kept := long.GetHandovers(); len(kept) != 2 || kept[0].GetHeight() != 10 || kept[1].GetHeight() != 40 {
		t.Errorf("a list that is too long kept %d handovers, and not its first and last", len(kept))
	}
	long.Handovers = append(long.Handovers, long.GetHandovers()...)
	if book.keep("port", liar, long) == nil {
		t.Error("an oversized list was kept")
	}

	delete(nodes, sound)
	must(t, book.keep("port", successor, list(0, 10, 20, 30, 40)))
	expect(21, "[30]")

	recovered := list(0, 10, 25)
	recovered.Handovers[1].TimeUnixMs = 41
	must(t, book.keep("port", successor, recovered))
	expect(21, "[25 30]")
}
