package rpcserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

// AccountBytes is what one caller's requests may take of a server's memory at once. All strangers share one account.
const AccountBytes = 128 << 20

// A Claim is what a caller may ask of a server with one request. It is settled before any of the request is read.
type Claim struct {
	// Known gives the caller an account of its own, and keeps its connection from being closed as idle.
	Known bool
	// RequestBytes bounds each of the request's messages. Zero leaves the server's own bound.
	RequestBytes int
	// Bytes is charged to the account until the answer has been written.
	Bytes int
}

// accounts has what each connection owes, by its caller's key, and under the zero key for strangers.
type accounts struct {
	claim func(caller identity.PublicKey, procedure string) Claim

	mu    sync.Mutex
	byKey map[identity.PublicKey]*account
}

type account struct {
	bytes  int
	byConn map[*payer]int
}

// A payer is a connection. The lock of the accounts guards evicted.
type payer struct {
	net.Conn
	evicted bool
}

type payerKey struct{}

// withConn is the context of a connection's requests.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(withDozer(ctx, conn), payerKey{}, &payer{Conn: conn.(*tls.Conn).NetConn()})
}

var errOverdrawn = connect.NewError(connect.CodeUnavailable, "this caller has too many requests in progress")

// admit takes a request, or refuses it. least is the fewest bytes to charge unless it is free.
func (a *accounts) admit(
	ctx context.Context, state *tls.ConnectionState, procedure string, least int,
) (requestBytes int, release func(), _ error) {
	conn := ctx.Value(payerKey{}).(*payer)
	caller, _ := identity.PeerKey(state)
	claim := Claim{Known: true}
	if a.claim != nil {
		claim = a.claim(caller, procedure)
	}
	if !claim.Known {
		caller = identity.PublicKey{}
	}
	bytes := claim.Bytes
	if bytes > 0 {
		bytes = max(bytes, least)
		if !a.charge(caller, conn, bytes) {
			return 0, nil, errOverdrawn
		}
	}
	unhold := func() {}
	if claim.Known {
		unhold = Hold(ctx)
	}
	return claim.RequestBytes, func() {
		unhold()
		if bytes > 0 {
			a.refund(caller, conn, bytes)
		}
	}, nil
}

// charge makes room by closing the account's connections that owe more than this one, so that neither a caller's
// dead connections nor a greedy stranger's keep anybody out.
func (a *accounts) charge(key identity.PublicKey, conn *payer, bytes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.byKey[key]
	if own == nil {
		own = &account{byConn: map[*payer]int{}}
		a.byKey[key] = own
	}
	for own.bytes+bytes > AccountBytes {
		heaviest := conn
		for other, owed := range own.byConn {
			if owed > own.byConn[heaviest] {
				heaviest = other
			}
		}
		if heaviest == conn {
			return false
		}
		own.bytes -= own.byConn[heaviest]
		delete(own.byConn, heaviest)
		heaviest.evicted = true
		_ = heaviest.Close()
	}
	if !conn.evicted {
		own.bytes, own.byConn[conn] = own.bytes+bytes, own.byConn[conn]+bytes
	}
	return !conn.evicted
}

func (a *accounts) refund(key identity.PublicKey, conn *payer, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.byKey[key]
	if own == nil || own.byConn[conn] == 0 {
		return
	}
	own.bytes, own.byConn[conn] = own.bytes-bytes, own.byConn[conn]-bytes
	if own.byConn[conn] == 0 {
		delete(own.byConn, conn)
	}
	if own.bytes == 0 {
		delete(a.byKey, key)
	}
}

// over admits the requests that come by HTTP, where each may also fill a stream's window.
func (a *accounts) over(next http.Handler, streams map[string]bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		limit, release, err := a.admit(r.Context(), r.TLS, r.URL.Path, rpc.StreamWindowBytes)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer release()
		if limit > 0 && !streams[r.URL.Path] {
			r.Body = http.MaxBytesReader(w, r.Body, int64(limit+envelopeBytes))
		}
		next.ServeHTTP(w, r)
	})
}
