package rpcserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/mux"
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
	// Owner, if set, names the callers whose memory is also bounded together. It has the members that list the caller's
	// key, with spaces between them.
	Owner string
}

// accounts has what each connection owes, by its caller's key, and under the zero key for strangers.
type accounts struct {
	claim func(caller identity.PublicKey, procedure string) Claim

	mu    sync.Mutex
	byKey map[identity.PublicKey]*account
	// serial counts the charges.
	serial uint64
	// held is the memory of the callers that have an owner, and usages what each owner has lately held.
	held   holding
	usages map[string]*usage
	// unread is that of the callers that are charged nothing.
	unread unread
}

type account struct {
	bytes  int
	byConn map[*payer]debt
}

// A debt is what one connection owes. began is the serial of its first charge since it last owed nothing.
type debt struct {
	bytes, requests int
	began           uint64
}

// A payer is a connection. The lock of the accounts guards evicted.
type payer struct {
	net.Conn
	evicted bool
	// end, if set, ends what closing the connection might not: its reader may be waiting on a side connection.
	end func()
	// single and streamed are its unread bytes.
	single, streamed atomic.Int64
}

func (p *payer) evict() {
	p.evicted = true
	_ = p.Close()
	if p.end != nil {
		p.end()
	}
}

type payerKey struct{}

// withConn is the context of a connection's requests.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(withDozer(ctx, conn), payerKey{}, &payer{Conn: conn.(*tls.Conn).NetConn()})
}

var errOverdrawn = connect.NewError(connect.CodeUnavailable, "this caller has too many requests in progress")

// claimOf returns what a caller with a TLS key, or none, may ask.
func (a *accounts) claimOf(state *tls.ConnectionState, procedure string) (identity.PublicKey, Claim) {
	caller, _ := identity.PeerKey(state)
	if a.claim == nil {
		return caller, Claim{Known: true}
	}
	return caller, a.claim(caller, procedure)
}

// admit takes a request, or refuses it.
func (a *accounts) admit(ctx context.Context, caller identity.PublicKey, claim Claim) (mux.Admission, error) {
	conn := ctx.Value(payerKey{}).(*payer)
	if !claim.Known {
		caller = identity.PublicKey{}
	}
	if claim.Bytes > 0 && !a.charge(caller, conn, claim.Bytes) {
		return mux.Admission{}, errOverdrawn
	}
	unhold := func() {}
	if claim.Known {
		unhold = Hold(ctx)
	}
	admission, endHolding := mux.Admission{RequestBytes: claim.RequestBytes}, func() {}
	if claim.Owner != "" {
		admission.Hold, endHolding = a.openHolding(claim.Owner, caller, conn)
	}
	admission.Refund = func() {
		unhold()
		endHolding()
		if claim.Bytes > 0 {
			a.refund(caller, conn, claim.Bytes)
		}
	}
	return admission, nil
}

// charge makes room by closing the account's connections that have more requests in progress than this one, so that
// neither a caller's dead connections nor a greedy stranger's keep anybody out.
func (a *accounts) charge(key identity.PublicKey, conn *payer, bytes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if conn.evicted {
		return false
	}
	own := a.byKey[key]
	if own == nil {
		own = &account{byConn: map[*payer]debt{}}
		a.byKey[key] = own
	}
	owed := own.byConn[conn]
	for own.bytes+bytes > AccountBytes {
		greediest := own.greediest()
		if own.byConn[greediest].requests <= owed.requests {
			return false
		}
		own.bytes -= own.byConn[greediest].bytes
		delete(own.byConn, greediest)
		greediest.evict()
	}
	a.serial++
	own.bytes += bytes
	own.byConn[conn] = debt{owed.bytes + bytes, owed.requests + 1, cmp.Or(owed.began, a.serial)}
	return true
}

// greediest is the connection with the most requests, and of those the one that has owed longest. An honest stranger
// makes one short request, which may well be the largest.
func (own *account) greediest() (conn *payer) {
	var most debt
	for other, owed := range own.byConn {
		if owed.requests > most.requests || owed.requests == most.requests && owed.began < most.began {
			conn, most = other, owed
		}
	}
	return conn
}

func (a *accounts) refund(key identity.PublicKey, conn *payer, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.byKey[key]
	if own == nil || own.byConn[conn].requests == 0 {
		return
	}
	owed := own.byConn[conn]
	own.bytes, own.byConn[conn] = own.bytes-bytes, debt{owed.bytes - bytes, owed.requests - 1, owed.began}
	if owed.requests == 1 {
		delete(own.byConn, conn)
	}
	if own.bytes == 0 {
		delete(a.byKey, key)
	}
}
