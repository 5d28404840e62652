package listen

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	// A server of pages has few clients, and leaves the descriptors to the process's real work.
	maxPageConnections = 128
	pageShare          = 16

	pageReadWait  = 10 * time.Second
	pageWriteWait = time.Minute
	pageIdleWait  = 2 * time.Minute
	pageHeadBytes = 16 << 10
)

type connKey struct{}

// Pages returns a plain HTTP server for operators, and the listener to give it. Every wait of the
// server has a deadline.
func Pages(tcp net.Listener, handler http.Handler) (*http.Server, net.Listener) {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength != 0 {
				// Otherwise the answer would wait for a body that no page reads.
				w.Header().Set("Connection", "close")
			}
			conn := r.Context().Value(connKey{}).(*Conn)
			conn.Hold()
			defer conn.Release()
			handler.ServeHTTP(w, r)
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		ReadTimeout: pageReadWait, WriteTimeout: pageWriteWait, IdleTimeout: pageIdleWait,
		MaxHeaderBytes: pageHeadBytes,
	}
	return server, Limit(tcp, min(maxPageConnections, Descriptors()/pageShare))
}
