package rpcserver

import (
	"cmp"
	"errors"
	"net/http"
	"sync/atomic"
)

const (
	// unreadBytes is what known callers' answers may hold of an anonymous server's memory, before any is refused. Their
	// streams may hold as much again.
	unreadBytes = 2 * AccountBytes
	// preambleBytes is the most that is kept back of an answer until its size shows.
	preambleBytes = 64
)

var errUnread = errors.New("the client has left too many answers unread")

// unread counts the answers that wait for their clients over HTTP/2. A handler's own limits have let go of those.
type unread struct {
	// streams has the paths that give many answers. They count apart, since an app may leave a stream unread until its
	// next request has been answered.
	streams          map[string]bool
	single, streamed pile
}

// A pile is the unread answers of one kind, and how many connections they wait for.
type pile struct{ bytes, conns atomic.Int64 }

// A share is one connection's part of a pile.
type share struct {
	*pile
	own *atomic.Int64
}

// add reports whether the share had room before.
func (s share) add(bytes int64) (hadRoom bool) {
	all, own := s.bytes.Add(bytes), s.own.Add(bytes)
	switch own {
	case bytes:
		s.conns.Add(1)
	case 0:
		s.conns.Add(-1)
	}
	return s.hasRoom(all-bytes, own-bytes)
}

// hasRoom is false only for a connection that holds an even share of the bound, so a paused client keeps no other out.
func (s share) hasRoom(all, own int64) bool {
	return all < unreadBytes || own*s.conns.Load() < unreadBytes
}

// serve closes no connection, since a client on a slow link would then ask for the same answers again.
func (u *unread) serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		next.ServeHTTP(w, r)
		return
	}
	conn := r.Context().Value(payerKey{}).(*payer)
	s := share{&u.single, &conn.single}
	if u.streams[r.URL.Path] {
		s = share{&u.streamed, &conn.streamed}
	}
	answer := &countedWriter{ResponseWriter: w, share: s, refused: !s.hasRoom(s.bytes.Load(), s.own.Load())}
	if !answer.refused {
		next.ServeHTTP(answer, r)
	}
	switch {
	case !answer.refused:
		s.add(callBytes)
		answer.begin()
		onceWritten(w, func() { s.add(-callBytes) })()
	case answer.begun:
		panic(http.ErrAbortHandler) // This resets the stream, so that no part passes for the whole.
	default:
		clear(w.Header())
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// countedWriter counts an answer while its handler waits to write it. A whole burst of requests is let in before any of
// it counts, so a large answer must find room again.
type countedWriter struct {
	http.ResponseWriter
	share share
	// status and preamble are kept back until the answer has begun.
	status         int
	preamble       []byte
	begun, refused bool
}

func (w *countedWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// begin passes on what was kept back.
func (w *countedWriter) begin() {
	if !w.begun && w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
		_, _ = w.ResponseWriter.Write(w.preamble) // So little is only buffered.
	}
	w.begun = true
}

func (w *countedWriter) Write(part []byte) (int, error) {
	if w.refused {
		return 0, errUnread
	}
	if w.WriteHeader(http.StatusOK); !w.begun && len(w.preamble)+len(part) <= preambleBytes {
		w.preamble = append(w.preamble, part...)
		return len(part), nil
	}
	bytes := int64(callBytes + len(part))
	defer w.share.add(-bytes)
	if w.refused = !w.share.add(bytes) && len(part) > callBytes; w.refused {
		return 0, errUnread
	}
	w.begin()
	return w.ResponseWriter.Write(part)
}

func (w *countedWriter) Flush() { _ = w.FlushError() }

func (w *countedWriter) FlushError() error {
	if w.refused {
		return errUnread
	}
	w.share.add(callBytes)
	defer w.share.add(-callBytes)
	w.begin()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
