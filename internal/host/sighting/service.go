package sighting

import (
	"context"
	"crypto/ed25519"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/route"
)

// Register adds the SightingService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (b *Book) Register(server *connect.Server) {
	handlers := connect.NewServer()
	sightingv1connect.RegisterSightingServiceHandler(handlers, service{b})
	// The caller is checked before a request is decoded, so a stranger's bytes cost nothing.
	guarded := func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if b.ledgerOfCaller(ctx) == "" {
			return connect.NewError(connect.CodePermissionDenied, "only a ledger's nodes may ask what was seen of it")
		}
		info, _ := connect.CallInfoForServerContext(ctx)
		return handlers.Call(ctx, spec.Procedure, info, stream)
	}
	for spec := range handlers.Specs() {
		server.Register(connect.Method{Spec: spec, Handler: guarded})
	}
}

func (b *Book) ledgerOfCaller(ctx context.Context) string {
	key, shown := rpcserver.Caller(ctx)
	if !shown || b.config.LedgerOf == nil {
		return ""
	}
	return b.config.LedgerOf(key)
}

type service struct{ *Book }

func (s service) Attestations(
	ctx context.Context, _ *sightingv1.AttestationsRequest,
) (*sightingv1.AttestationsResponse, error) {
	return &sightingv1.AttestationsResponse{Attestations: s.attestationsOf(s.ledgerOfCaller(ctx))}, nil
}

// Ask returns what another ledger's node says that it has seen of the ledger whose node has this key.
func Ask(ctx context.Context, node ledger.Node, key ed25519.PrivateKey) (untrusted [][]byte, err error) {
	link, err := rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.Address, Server: node.Key, Key: key,
		MaxMessageBytes: keptRoots * (route.MaxAttestationBytes + 8),
	})
	if err != nil {
		return nil, err
	}
	defer link.Close()
	response, err := sightingv1connect.NewSightingServiceClient(link.Client).Attestations(ctx,
		&sightingv1.AttestationsRequest{})
	untrusted = response.GetAttestations()
	return untrusted[:min(len(untrusted), keptRoots)], err
}
