package rpcserver

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	var wrong error
	if held > unreadBytes+len(padding) {
		wrong = fmt.Errorf("%d MiB of answers wait for one connection", held>>20)
	}
	openbug.Shows(t, "A burst of large reads can take a gateway far past its bound on memory", wrong)
}
