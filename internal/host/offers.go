package host

import (
	"context"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/wire/limit"
)

// hearingService also hears the records that a node is offered while it does not answer. It may be waiting for a
// peer that has moved, and its ledger can enter no record until that wait ends.
type hearingService struct{ memberService }

func (s hearingService) Exchange(
	ctx context.Context, request *memberv1.ExchangeRequest,
) (*memberv1.ExchangeResponse, error) {
	response, err := s.memberService.Exchange(ctx, request)
	offers, hear := request.GetOffers(), s.config.Sightings.Hear
	if connect.CodeOf(err) == connect.CodeUnavailable && len(offers) > 0 && hear != nil {
		hear(offers[:min(len(offers), limit.RecordOffers)])
	}
	return response, err
}
