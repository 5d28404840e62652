package rpcserver

import (
	"net/http"
	"sync/atomic"
)

// unreadBytes is what known callers' answers may hold of an anonymous server's memory, before any request is refused.
const unreadBytes = 2 * AccountBytes

// unread counts the answers that wait for their clients over HTTP/2. A handler's own limits have let go of those.
type unread struct {
	bytes, conns atomic.Int64
	// streams has the paths that give many answers. Only their ends count, since an app may leave a stream unread until
	// its next request has been answered.
	streams map[string]bool
}

func (u *unread) add(conn *payer, bytes int) {
	u.bytes.Add(int64(bytes))
	switch conn.unread.Add(int64(bytes)) {
	case int64(bytes):
		u.conns.Add(1)
	case 0:
		u.conns.Add(-1)
	}
}

// serve refuses only a connection that holds an even share of the bound, so a paused client keeps no other out. It
// closes none, since a client on a slow link would then ask for the same answers again.
func (u *unread) serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		next.ServeHTTP(w, r)
		return
	}
	conn := r.Context().Value(payerKey{}).(*payer)
	if u.bytes.Load() >= unreadBytes && conn.unread.Load()*u.conns.Load() >= unreadBytes {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if u.streams[r.URL.Path] {
		next.ServeHTTP(w, r)
	} else {
		next.ServeHTTP(countedWriter{w, u, conn}, r)
	}
	u.add(conn, callBytes)
	onceWritten(w, func() { u.add(conn, -callBytes) })()
}

// countedWriter counts an answer while its handler waits to write it.
type countedWriter struct {
	http.ResponseWriter
	unread *unread
	conn   *payer
}

func (w countedWriter) Write(answer []byte) (int, error) {
	w.unread.add(w.conn, callBytes+len(answer))
	defer w.unread.add(w.conn, -callBytes-len(answer))
	return w.ResponseWriter.Write(answer)
}

func (w countedWriter) Flush() { _ = w.FlushError() }

func (w countedWriter) FlushError() error {
	w.unread.add(w.conn, callBytes)
	defer w.unread.add(w.conn, -callBytes)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
