// Package console serves the operator's web page: a map of routes, what is stuck and why, which
// relay carries what, and a call's timeline.
//
// It shows what package inspect can read with the admin keys at hand, so a member sees only its own
// ledgers' side. The page holds no data; every request for data needs the token. Ledgers are read
// only while a page is open, and at one rate however many are.
package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/wire/txn"
)

//go:embed page
var page embed.FS

// maxTraces bounds the searches that run at once, since each asks every ledger.
const maxTraces = 4

// Listen opens the console's port. Browsers cannot pin a key, so the console is plain HTTP and
// stays on loopback; a tunnel reaches it from elsewhere.
func Listen(ctx context.Context, port uint16) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprintf("127.0.0.1:%d", port))
}

// URL opens the console. A browser never sends the fragment, so the token stays out of logs.
func URL(listener net.Listener, token string) string {
	return fmt.Sprintf("http://%s/#%s", listener.Addr(), token)
}

// Serve runs the console until ctx ends.
func Serve(ctx context.Context, listener net.Listener, source *Source, token string) error {
	files, err := fs.Sub(page, "page")
	if err != nil {
		return err
	}
	watcher := newWatcher(source)
	api := http.NewServeMux()
	api.HandleFunc("GET /api/overview", func(w http.ResponseWriter, r *http.Request) {
		reply(w, watcher.overview(r.Context()))
	})
	api.Handle("GET /api/trace", traceHandler(source))
	mux := http.NewServeMux()
	mux.Handle("GET /api/", withToken(token, api))
	mux.Handle("GET /", http.FileServerFS(files))

	running, ctx := errgroup.WithContext(ctx)
	server, listener := listen.Pages(listener, withPolicy(mux))
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	running.Go(func() error { source.follow(ctx); return nil })
	running.Go(func() error {
		watcher.run(ctx)
		return server.Close()
	})
	running.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return running.Wait()
}

func withPolicy(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func withToken(token string, next http.Handler) http.Handler {
	want := identity.HashToken("Bearer " + token)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := identity.HashToken(r.Header.Get("Authorization")); subtle.ConstantTimeCompare(got[:], want[:]) != 1 {
			http.Error(w, "Open the console with the address that `ferry up` or `ferry console` printed: it "+
				"holds the token.", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func traceHandler(source *Source) http.HandlerFunc {
	slots := make(chan struct{}, maxTraces)
	return func(w http.ResponseWriter, r *http.Request) {
		key := r.URL.Query().Get("key")
		if key == "" || len(key) > txn.MaxKeyBytes {
			http.Error(w, fmt.Sprintf("A key is 1 to %d bytes.", txn.MaxKeyBytes), http.StatusBadRequest)
			return
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			http.Error(w, "Other searches are running. Try again in a moment.", http.StatusTooManyRequests)
			return
		}
		var answer struct {
			Traces []inspect.Trace `json:"traces"`
			// Unsearched names the ledgers that did not answer.
			Unsearched string `json:"unsearched,omitempty"`
		}
		var err error
		if answer.Traces, err = source.trace(r.Context(), key); err != nil {
			answer.Unsearched = err.Error()
		}
		reply(w, answer)
	}
}

func reply(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // it fails only if the page has gone
}
