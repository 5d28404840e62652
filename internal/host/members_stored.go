package host

import (
	"context"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/limit"
)

// hearingService is the part of Exchange that goes on while a node does not answer. It hears the records that it is
// offered, since it may be waiting for a peer that has moved. And it shows its own to a peer that is waiting too.
type hearingService struct{ memberService }

func (s hearingService) Exchange(
	ctx context.Context, request *memberv1.ExchangeRequest,
) (*memberv1.ExchangeResponse, error) {
	if request.GetStored() {
		return s.exchangeStored(request)
	}
	response, err := s.memberService.Exchange(ctx, request)
	offers, hear := request.GetOffers(), s.config.Sightings.Hear
	if connect.CodeOf(err) != connect.CodeUnavailable {
		return response, err
	}
	if len(offers) > 0 && hear != nil {
		hear(offers[:min(len(offers), limit.RecordOffers)])
	}
	// A sibling does not start until it knows the archive, and this node may need it for a quorum.
	if caller, _ := rpcserver.Caller(ctx); request.GetRoots() && s.isSibling(caller) {
		return &memberv1.ExchangeResponse{Ledger: s.config.Ledger, Archive: s.archiveFor(ctx)}, nil
	}
	return response, err
}

func (s hearingService) exchangeStored(request *memberv1.ExchangeRequest) (*memberv1.ExchangeResponse, error) {
	if err := checkCount("held records", len(request.GetHeld()), maxReadItems); err != nil {
		return nil, err
	}
	response := &memberv1.ExchangeResponse{Ledger: s.config.Ledger}
	describe := func(view *broker.View) {
		if latest := s.chain.latest.Load(); latest != nil {
			latest.roles.describeMembers(request, response)
		} else {
			newRoles(view.Registry(), nil).describeMembers(request, response)
		}
		if request.GetRoots() {
			response.Roots = s.ownRoot(view)
		}
		if len(response.Records) > 0 {
			nameTheGone(view, request, response)
		}
	}
	err := s.readStored(describe)
	// Only the root is told from a block that may lack its attestation. Its reader has the fingerprint.
	if err != nil && request.GetRoots() {
		err = s.readUnstarted(s.config.Decided, func(view *broker.View) { response.Roots = s.ownRoot(view) })
	}
	return response, err
}

func (h *Host) ownRoot(view *broker.View) map[string][]byte {
	return map[string][]byte{h.config.Ledger: view.Registry().Root.Encode()}
}
