package host

import (
	"context"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Find reads only the index, so it answers while the archive is down.
func (s service) Find(_ context.Context, request *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	if request.GetFrom() == 0 || request.GetTo() < request.GetFrom() {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "there are no blocks from %d to %d", request.GetFrom(),
			request.GetTo())
	}
	if err := checkCount("services", len(request.GetServices()), maxReadItems); err != nil {
		return nil, err
	}
	height := s.chain.latest.Load().block.GetHeight()
	request.To = min(request.GetTo(), height)
	response := s.history.Find(request)
	response.Height = height
	return response, nil
}
