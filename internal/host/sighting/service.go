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
	"tidewater.example/ferry/internal/wire/limit"
)

// mostAttestations bounds an answer: one for each kept root, and a handover from each of several nodes.
const mostAttestations = 4 * keptRoots

// Register adds the SightingService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (b *Book) Register(server *connect.Server) {
	handlers := connect.NewServer()
	sightingv1connect.RegisterSightingServiceHandler(handlers, service{b})
	rpcserver.Guard(server, handlers, func(ctx context.Context, _ string, serve func() error) error {
		if b.ledgerOfCaller(ctx) == "" {
			return connect.NewError(connect.CodePermissionDenied, "only a ledger's nodes may ask what was seen of it")
		}
		return serve()
	})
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
	ctx context.Context, request *sightingv1.AttestationsRequest,
) (*sightingv1.AttestationsResponse, error) {
	peer := s.ledgerOfCaller(ctx)
	return &sightingv1.AttestationsResponse{
		Attestations: append(s.attestationsOf(peer), s.handoversFrom(peer, request.GetNext())...),
	}, nil
}

func (s service) Keep(ctx context.Context, request *sightingv1.KeepRequest) (*sightingv1.KeepResponse, error) {
	caller, _ := rpcserver.Caller(ctx)
	return &sightingv1.KeepResponse{}, s.keep(caller, request)
}

// Ask returns what a node says that it has seen, from a block on, of the ledger whose node has this key.
func Ask(ctx context.Context, node ledger.Node, key ed25519.PrivateKey, next uint64) (untrusted [][]byte, err error) {
	link, err := dial(node, key)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	response, err := sightingv1connect.NewSightingServiceClient(link.Client).Attestations(ctx,
		&sightingv1.AttestationsRequest{Next: next})
	untrusted = response.GetAttestations()
	return untrusted[:min(len(untrusted), mostAttestations)], err
}

func dial(node ledger.Node, key ed25519.PrivateKey) (*rpc.Client, error) {
	return rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.Address, Server: node.Key, Key: key,
		MaxMessageBytes: mostAttestations * (limit.AttestationBytes + 8),
	})
}
