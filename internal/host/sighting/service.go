package sighting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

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
		if len(b.ledgersOfCaller(ctx)) == 0 {
			return connect.NewError(connect.CodePermissionDenied, "only a ledger's nodes may ask what was seen of it")
		}
		return serve()
	})
}

func (b *Book) ledgersOfCaller(ctx context.Context) []string {
	key, shown := rpcserver.Caller(ctx)
	if !shown || b.config.LedgersOf == nil {
		return nil
	}
	return b.config.LedgersOf(key)
}

type service struct{ *Book }

func (s service) Attestations(
	ctx context.Context, request *sightingv1.AttestationsRequest,
) (*sightingv1.AttestationsResponse, error) {
	subjects, named := s.ledgersOfCaller(ctx), request.GetLedger()
	switch {
	case named == "":
	case slices.Contains(subjects, named):
		subjects = []string{named}
	case slices.Contains(subjects, s.config.Ledger):
		return &sightingv1.AttestationsResponse{Attestations: s.attestationsOf(named)}, nil
	default:
		return nil, connect.Errorf(connect.CodePermissionDenied, "the caller is no node of ledger %.64q", named)
	}
	response := new(sightingv1.AttestationsResponse)
	// The cursor is read first, so that the book is no older than it.
	if named != "" && named != s.config.Ledger {
		incoming, err := s.config.Incoming()
		response.Unsure = err != nil
		for _, r := range incoming {
			if r.Source == named {
				response.Taken = r.Cursor.Segment
			}
		}
	}
	for _, subject := range subjects {
		response.Attestations = append(response.Attestations, s.attestationsOf(subject)...)
	}
	for _, subject := range subjects {
		handovers, err := s.handoversFrom(ctx, subject, request.GetNext())
		if err != nil {
			return nil, err
		}
		response.Attestations = append(response.Attestations, handovers...)
	}
	response.Attestations = bounded(response.GetAttestations())
	return response, nil
}

func (s service) Keep(ctx context.Context, request *sightingv1.KeepRequest) (_ *sightingv1.KeepResponse, err error) {
	caller, _ := rpcserver.Caller(ctx)
	for _, peer := range s.ledgersOfCaller(ctx) {
		err = errors.Join(err, s.keep(peer, caller, request))
	}
	return &sightingv1.KeepResponse{}, err
}

func bounded(attestations [][]byte) [][]byte {
	return attestations[:min(len(attestations), mostAttestations)]
}

// Question says how far a ledger's data goes: to a block, and on its route to the ledger that is asked, to a segment.
type Question struct {
	Ledger       string
	Height, Head uint64
}

// Ask returns what a node says that it has seen of a ledger, one of whose nodes has this key. With that it fails, if
// the node may have seen more than it shows.
func Ask(ctx context.Context, node ledger.Node, key ed25519.PrivateKey, q Question) (untrusted [][]byte, err error) {
	link, err := dial(node, key)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	response, err := sightingv1connect.NewSightingServiceClient(link.Client).Attestations(ctx,
		&sightingv1.AttestationsRequest{Next: q.Height + 1, Ledger: q.Ledger})
	// Two founders have no state to go by, and a newcomer is a stranger until it has joined.
	founding := q.Height == 0
	switch {
	case founding && connect.CodeOf(err) == connect.CodePermissionDenied:
		err = nil
	case response.GetUnsure() && !founding:
		err = errors.New("it is starting or catching up")
	case response.GetTaken() > q.Head:
		err = fmt.Errorf("it says that it has taken segment %d of this ledger, and this data has made %d",
			response.GetTaken(), q.Head)
	}
	return bounded(response.GetAttestations()), err
}

func dial(node ledger.Node, key ed25519.PrivateKey) (*rpc.Client, error) {
	return rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.Address, Server: node.Key, Key: key,
		MaxMessageBytes: mostAttestations * (limit.AttestationBytes + 8),
	})
}
