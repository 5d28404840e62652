package rpcserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
)

func TestAKnownCallerThatReadsNoAnswerIsRefusedAndKeepsNoOtherOut(t *testing.T) {
	t.Run("refusals", func(t *testing.T) { leaveUnread(t, nil) })
	t.Run("listings", func(t *testing.T) { leaveUnread(t, make([]byte, 1<<20)) })
}

// servePadded answers a known caller's every request with 404, and some padding.
func (f *fixture) servePadded(padding func() []byte) (address string, server identity.PublicKey) {
	t := f.t
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	f.must(err)
	config := ServerConfig{
		Anonymous: true, Toll: func(*http.Request) int { return 0 },
		Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler),
		Wrap: func(notFound http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body := padding()
				notFound.ServeHTTP(w, r)
				_, _ = w.Write(body)
			})
		},
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = Serve(t.Context(), listener, connect.NewServer(), config) })
	return listener.Addr().String(), identity.Public(config.Key)
}

func leaveUnread(t *testing.T, padding []byte) {
	f := &fixture{t: t}
	address, server := f.servePadded(func() []byte { return padding })
	var taken []int
	for range 4 {
		ask, count := f.withNoWindow(address, server), 0
		for count < maxStreams-100 && ask() == http.StatusNotFound {
			count++
		}
		taken = append(taken, count)
	}
	if share := unreadBytes / (callBytes + len(padding)) / 4; taken[3] < share || taken[3] > share+1 {
		t.Errorf("four connections have left %v answers unread, and the last one's share is %d", taken, share)
	}
}

func TestABurstOfRequestsLeavesNoMoreUnreadThanTheBound(t *testing.T) {
	f, padding := &fixture{t: t}, make([]byte, 1<<20)
	burst := 2 * unreadBytes / len(padding)
	// The answers are ready together, as when their reads wait for one block. The time limit is for a server that
	// holds some of the requests back.
	ready, release := context.WithTimeout(t.Context(), time.Minute)
	defer release()
	var begun atomic.Int64
	send, status := f.connectWithNoWindow(f.servePadded(func() []byte {
		if begun.Add(1) == int64(burst) {
			release()
		}
		<-ready.Done()
		return padding
	}))
	for range burst {
		send()
	}
	held := 0
	for range burst {
		if status() == http.StatusNotFound {
			held += len(padding)
		}
	}
	if held > unreadBytes+len(padding) || held < unreadBytes/2 {
		t.Errorf("%d MiB of answers wait for one connection", held>>20)
	}
}

func TestUnreadStreamsEndOnlyAStreamThatWouldAddMuchToThem(t *testing.T) {
	f, conn, u := &fixture{t: t}, &payer{}, &unread{streams: map[string]bool{"/stream": true}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		u.serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).Flush()
			share{&u.streamed, &conn.streamed}.add(unreadBytes) // The connection's other streams fill up.
			_, _ = w.Write(make([]byte, 2*callBytes))
		}), w, r)
	}))
	server.EnableHTTP2 = true
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, payerKey{}, conn)
	}
	server.StartTLS()
	defer server.Close()
	for _, path := range []string{"/stream", "/single"} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+path, nil)
		f.must(err)
		res, err := server.Client().Do(req)
		f.must(err)
		body, err := io.ReadAll(res.Body)
		_ = res.Body.Close()
		if cut := u.streams[path]; (err != nil) != cut || (len(body) == 0) != cut {
			t.Errorf("%s gives %d bytes, and then %v", path, len(body), err)
		}
	}
}
