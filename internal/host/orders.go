package host

import (
	"context"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

// maxOrderBytes holds the longest names and key, and lets limit.BlockOrders fit any engine's proposal.
const maxOrderBytes = 1024

// takesOrders says why the node cannot skip a call, if so.
func (h *Host) takesOrders() error {
	if h.config.Stuck.Dir == "" {
		return connect.Errorf(connect.CodeUnimplemented, "engine %s takes no order to skip a call", h.config.Engine)
	}
	return nil
}

func (s memberService) Skip(ctx context.Context, request *memberv1.SkipRequest) (*memberv1.SkipResponse, error) {
	if err := s.Authorize(ctx, Admin); err != nil {
		return nil, err
	}
	latest := s.chain.latest.Load()
	if latest == nil {
		return nil, s.unavailable()
	}
	if err := s.takesOrders(); err != nil {
		return nil, err
	}
	given := skip.Decode(request.GetOrder())
	caller, _ := rpcserver.Caller(ctx)
	signer := registry.Key(caller)
	if len(given) != 1 || len(request.GetOrder()) > maxOrderBytes || !given[0].SignedBy(s.limits.Target, signer) {
		return nil, connect.NewError(connect.CodeInvalidArgument, "that is not one order under the admin's signature")
	}
	signed := latest.block.GetHeight()
	if s.config.Stuck.Signed != nil {
		signed = s.config.Stuck.Signed()
	}
	if err := s.handlers.AddOrder(given[0], signer, signed); err != nil {
		return nil, err
	}
	return &memberv1.SkipResponse{Released: s.handlers.Released(given[0].Call)}, nil
}

// stuckRun names a run that has not returned or whose service rests, and the order that would skip it, if any would.
func (h *Host) stuckRun() (name string, order []byte) {
	run, stuck := h.handlers.StuckRun()
	if suspect, rests := h.handlers.Suspect(); rests && !stuck {
		return suspect.Explain(), skip.Encode(suspect.Order)
	} else if !stuck {
		return "", nil
	}
	if h.takesOrders() == nil {
		order = skip.Encode(run.Order())
	}
	return run.String(), order
}
