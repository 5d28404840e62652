package sighting

import (
	"context"
	"errors"
	"math"
	"slices"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/route"
)

// Register adds the SightingService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (b *Book) Register(server *connect.Server) {
	handlers := connect.NewServer()
	sightingv1connect.RegisterSightingServiceHandler(handlers, service{b})
	rpcserver.Guard(server, handlers, func(ctx context.Context, procedure string, serve func() error) error {
		switch procedure {
		case sightingv1connect.SightingServiceProceedProcedure, sightingv1connect.SightingServiceAttestationsProcedure:
			// These judge their callers themselves.
		case sightingv1connect.SightingServiceShowProcedure, sightingv1connect.SightingServiceKeptProcedure:
			if key, shown := rpcserver.Caller(ctx); !shown || b.config.IsOwn == nil || !b.config.IsOwn(key) {
				return connect.NewError(connect.CodePermissionDenied, "this is for the ledger's gateways and admins")
			}
		case sightingv1connect.SightingServiceAssureProcedure, sightingv1connect.SightingServiceBringProcedure:
			if b.config.PermitRelay == nil {
				return connect.NewError(connect.CodePermissionDenied, "this is for the ledger's relays")
			} else if err := b.config.PermitRelay(ctx); err != nil {
				return err
			}
		default:
			if len(b.ledgersOfCaller(ctx)) == 0 {
				return refuseStranger()
			}
		}
		return serve()
	})
}

func refuseStranger() error {
	return connect.NewError(connect.CodePermissionDenied, "only a ledger's nodes may ask what was seen of it")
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
	case named == "" && len(subjects) > 0:
	case slices.Contains(subjects, named):
		subjects = []string{named}
	case slices.Contains(subjects, s.config.Ledger):
		return &sightingv1.AttestationsResponse{Attestations: s.attestationsOf(named)}, nil
	case s.isAddedCaller(ctx, request):
		subjects = []string{named}
	default:
		return s.answerStranger(ctx, request)
	}
	response := new(sightingv1.AttestationsResponse)
	// The cursor is read first, so that the book is no older than it.
	if named != "" && named != s.config.Ledger {
		forDismissals := request.GetNext() == math.MaxUint64
		response = s.routeFrom(named, s.isWitness(ctx, forDismissals))
		// A node that is cut off from its quorum may have missed a settlement. A start needs its answer all the same.
		if forDismissals && s.config.Serves != nil {
			response.Unsure = response.GetUnsure() || !s.config.Serves()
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
	response.Attestations = Bounded(response.GetAttestations())
	return response, nil
}

// isAddedCaller is for a start's question from a node that only a later record lists. A ledger takes none from a peer
// that it has suspended, and is that peer's witness all the same.
func (s service) isAddedCaller(ctx context.Context, request *sightingv1.AttestationsRequest) bool {
	caller, shown := rpcserver.Caller(ctx)
	peer := request.GetLedger()
	if !shown || s.config.IsAdded == nil || request.GetRecord() == nil || request.GetNext() == math.MaxUint64 ||
		peer == s.config.Ledger || !route.ValidName(peer) {
		return false
	}
	done, err := s.awaitReading(ctx, strangers)
	if err != nil {
		return false
	}
	defer done()
	return s.config.IsAdded(peer, caller, request.GetRecord())
}

// routeFrom says what the ledger has taken from a peer, and whether it has settled with it.
func (s service) routeFrom(peer string, isWitness bool) *sightingv1.AttestationsResponse {
	response := new(sightingv1.AttestationsResponse)
	behind := s.behind.Load()
	incoming, err := s.config.Incoming(peer)
	if err == nil {
		response.Taken, response.TakenLink = incoming[0].Cursor.Segment, incoming[0].Cursor.Link[:]
	}
	behind = behind || s.behind.Load()
	if settlement := s.settlementWith(peer); settlement != nil {
		response.Settled, response.Attestations = true, [][]byte{settlement}
		response.Applied = SignApplied(s.config.Key, settlement)
	}
	response.Unsure, response.Founding = behind || err != nil || response.Settled || !isWitness, !behind && err != nil
	return response
}

func (s service) isWitness(ctx context.Context, lately bool) bool {
	return s.config.IsWitness == nil || s.config.IsWitness(ctx, lately)
}

func (s service) Keep(ctx context.Context, request *sightingv1.KeepRequest) (_ *sightingv1.KeepResponse, err error) {
	caller, _ := rpcserver.Caller(ctx)
	for _, peer := range s.ledgersOfCaller(ctx) {
		err = errors.Join(err, s.keep(peer, caller, request))
	}
	return &sightingv1.KeepResponse{}, err
}

func (s service) Proceed(ctx context.Context, request *sightingv1.ProceedRequest) (*sightingv1.ProceedResponse, error) {
	if s.config.Proceed == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "this node never waits for other members")
	}
	if caller, shown := rpcserver.Caller(ctx); !shown || caller != identity.Public(s.config.Key) {
		return nil, connect.NewError(connect.CodePermissionDenied,
			"this takes the node's own key, since its data may be old, and name an admin who has been replaced")
	}
	if err := s.config.Proceed(request.GetWithout()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	s.logger.Warn("not waiting for the witnesses that its operator has named", "names", request.GetWithout())
	return &sightingv1.ProceedResponse{}, nil
}

func (s service) Show(ctx context.Context, request *sightingv1.ShowRequest) (*sightingv1.ShowResponse, error) {
	if s.config.Weigh != nil {
		if err := s.config.Weigh(ctx, Gateway, Bounded(request.GetAttestations())); err != nil {
			return nil, connect.NewError(connect.CodeFailedPrecondition, err.Error())
		}
	}
	return &sightingv1.ShowResponse{}, nil
}

func (s service) Kept(_ context.Context, request *sightingv1.KeptRequest) (*sightingv1.KeptResponse, error) {
	response := new(sightingv1.KeptResponse)
	for key, height := range s.kept.Range {
		if !slices.Contains(s.config.LedgersOf(key.(identity.PublicKey)), request.GetExcept()) {
			response.Height = max(response.GetHeight(), height.(uint64))
		}
	}
	return response, nil
}
