package gateway

import (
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
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if access := g.access.Load(); access != nil && access.grants[registry.Key(identity.HashToken(token))] != nil {
		return 0
	}
	if strings.HasPrefix(r.URL.Path, "/grpc.reflection.") {
		return rpc.StreamWindowBytes // Its client goes on asking after the first answer.
	}
	return strangerBytes
}
