package rpcserver

import (
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
)

func TestAKnownCallerThatReadsNoAnswerIsRefusedAndKeepsNoOtherOut(t *testing.T) {
	t.Run("refusals", func(t *testing.T) { leaveUnread(t, nil) })
	t.Run("listings", func(t *testing.T) { leaveUnread(t, make([]byte, 1<<20)) })
}

func leaveUnread(t *testing.T, padding []byte) {
	f := &fixture{t: t}
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	f.must(err)
	config := ServerConfig{
		Anonymous: true, Toll: func(*http.Request) int { return 0 },
		Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler),
		Wrap: func(notFound http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				notFound.ServeHTTP(w, r)
				_, _ = w.Write(padding)
			})
		},
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = Serve(t.Context(), listener, connect.NewServer(), config) })
	var taken []int
	for range 4 {
		ask, count := f.withNoWindow(listener.Addr().String(), identity.Public(config.Key)), 0
		for count < maxStreams-100 && ask() == http.StatusNotFound {
			count++
		}
		taken = append(taken, count)
	}
	if share := unreadBytes / (callBytes + len(padding)) / 4; taken[3] < share || taken[3] > share+1 {
		t.Errorf("four connections have left %v answers unread, and the last one's share is %d", taken, share)
	}
}
