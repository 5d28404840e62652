// Package console serves the operator's web page: a map of routes, what is stuck and why, which
// relay carries what, and a call's timeline.
//
// It shows what package inspect can read with the admin keys at hand, so a member sees only its own
// ledgers' side. The page holds no data; every request for data needs the token. Ledgers are read
// only while a page is open, and at one rate however many are.
package console

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/wire/limit"
)

//go:embed page
var page embed.FS

// maxTraces bounds the keys that are followed at once, since each is looked for on every ledger.
const maxTraces = 16

// Start serves the console until ctx ends, and wait then returns. Browsers cannot pin a key, so the console is plain
// HTTP on loopback. The token is the fragment of url, which a browser never sends, so it stays out of logs.
// A lateAfter of zero leaves the inspector its own target.
func Start(
	ctx context.Context, network *netfile.Network, layout netfile.Layout, port uint16, lateAfter time.Duration,
) (url string, wait func() error, err error) {
	files, _ := fs.Sub(page, "page") // the name is valid
	source, err := openSource(network, layout, lateAfter)
	if err != nil {
		return "", nil, err
	}
	token, err := loadToken(layout)
	if err != nil {
		return "", nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return "", nil, hint.Next(err, "choose another port for the console")
	}

	running, ctx := errgroup.WithContext(ctx)
	overviews, traces := newReadings(ctx, 1), newReadings(ctx, maxTraces)
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /api/overview", withToken(token, func(w http.ResponseWriter, _ *http.Request) {
		overviews.answer(w, "", func() any { return source.overview(ctx) })
	}))
	mux.Handle("GET /api/trace", withToken(token, func(w http.ResponseWriter, r *http.Request) {
		key := r.URL.Query().Get("key")
		if key == "" || len(key) > limit.KeyBytes {
			http.Error(w, fmt.Sprintf("A key is 1 to %d bytes.", limit.KeyBytes), http.StatusBadRequest)
			return
		}
		traces.answer(w, key, func() any { return source.trace(ctx, key) })
	}))
	server, listener := listen.Pages(listener, withPolicy(mux))
	running.Go(func() error {
		source.follow(ctx)
		return server.Close()
	})
	running.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return fmt.Sprintf("http://%s/#%s", listener.Addr(), token), func() error {
		err := running.Wait()
		overviews.wait()
		traces.wait()
		source.inspector.Close()
		return err
	}, nil
}

func withPolicy(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}
