package rpcserver

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

// claimOverHTTP is claimOf for a request that may also fill a stream's window.
func (a *accounts) claimOverHTTP(r *http.Request) (identity.PublicKey, Claim) {
	caller, claim := a.claimOf(r.TLS, r.URL.Path)
	if claim.Bytes > 0 {
		claim.Bytes = max(claim.Bytes, rpc.StreamWindowBytes)
	}
	return caller, claim
}

// over admits the requests that come by HTTP. Only those of HTTP/2 may be charged.
func (a *accounts) over(
	next http.Handler, streams map[string]bool, claimOf func(*http.Request) (identity.PublicKey, Claim),
) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, claim := claimOf(r)
		if claim == (Claim{}) {
			a.unread.serve(next, w, r)
			return
		}
		admission, err := a.admit(r.Context(), caller, claim)
		if err != nil {
			// Nothing is charged for this answer, and only one with no body or header never waits for the client.
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if admission.Hold != nil {
			admission.Hold(claim.Bytes) // HTTP does not tell what it holds. No relay's program uses it.
		}
		release := admission.Refund
		if claim.Bytes > 0 {
			refund := sync.OnceFunc(release)
			release = onceWritten(w, refund)
			if body := r.Body; claim.Bytes < rpc.StreamWindowBytes {
				defer body.Close()
				owed := &toll{refund: refund}
				w, r = lastWord{w, body, owed}, r.WithContext(context.WithValue(r.Context(), tollKey{}, owed))
			}
		}
		defer release()
		if claim.RequestBytes > 0 && !streams[r.URL.Path] {
			r.Body = http.MaxBytesReader(w, r.Body, int64(claim.RequestBytes+envelopeBytes))
		}
		next.ServeHTTP(w, r)
	})
}

// onceWritten puts release off until an HTTP/2 stream has closed. The server writes the end of an answer after its
// handler has returned, and waits for as long as the client gives no window.
func onceWritten(w http.ResponseWriter, release func()) func() {
	//nolint:staticcheck // The request's context, which replaces this, ends before that write.
	closed := w.(http.CloseNotifier).CloseNotify()
	return func() {
		go func() {
			<-closed
			release()
		}()
	}
}

// A toll is what a request owes for as long as its caller is not known.
type toll struct {
	refund func()
	waived atomic.Bool
}

type tollKey struct{}

func waiveToll(ctx context.Context) {
	if owed, charged := ctx.Value(tollKey{}).(*toll); charged {
		owed.waived.Store(true)
		owed.refund()
	}
}

// lastWord drops the rest of a stranger's body when its answer begins, so that none gathers while that waits.
type lastWord struct {
	http.ResponseWriter
	body io.Closer
	owed *toll
}

func (w lastWord) Write(answer []byte) (int, error) {
	if !w.owed.waived.Load() {
		_ = w.body.Close() // It never fails.
	}
	return w.ResponseWriter.Write(answer)
}

func (w lastWord) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func (w lastWord) Unwrap() http.ResponseWriter { return w.ResponseWriter }
