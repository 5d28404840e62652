package gateway

import (
	"cmp"
	"net/http"
	"strings"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/registry"
)

// strangerBytes is about what a request takes whose body is not kept: its headers, its goroutines and its answer.
const strangerBytes = 64 << 10

// strangerCharge is what a request takes from the account that all strangers share. One with a token is held to that
// token's shares instead.
func (g *gateway) strangerCharge(r *http.Request) (bytes int) {
	if g.recognizes(r) {
		return 0
	}
	if strings.HasPrefix(r.URL.Path, "/grpc.reflection.") {
		return rpc.StreamWindowBytes // Its client goes on asking after the first answer.
	}
	return strangerBytes
}

// recognizes does not block, so an OIDC token is a stranger's until its first request has been checked.
func (g *gateway) recognizes(r *http.Request) bool {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	access, hash := g.access.Load(), registry.Key(identity.HashToken(token))
	if access == nil || access.grants[hash] != nil {
		return access != nil
	}
	caller, _ := g.logins.Certificate(r)
	if caller = cmp.Or(caller, g.logins.Proved(hash)); caller == nil {
		return false
	}
	t, _ := access.grantFor(caller, g.name)
	return t != nil
}
