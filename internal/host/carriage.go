package host

import (
	"context"

	"connectrpc.com/connect/v2"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/api/ferry/carriage/v1/carriagev1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/switchboard"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// carriageService ties the streams of gateways and relays to a switchboard.
type carriageService struct {
	*Host
	board *switchboard.Board
}

// carriers may use it.
const carriers = Relay | Gateway

func (h *Host) registerCarriage(server *connect.Server) {
	unguarded := connect.NewServer()
	carriagev1connect.RegisterCarriageServiceHandler(unguarded,
		carriageService{h, &switchboard.Board{Ledger: h.config.Ledger, Summon: h.summonFor, LentTo: h.lentTo}})
	rpcserver.Guard(server, unguarded, func(ctx context.Context, _ string, serve func() error) error {
		if err := h.Authorize(ctx, carriers); err != nil {
			return err
		}
		return serve()
	})
}

func (h *Host) summonFor(lender string) {
	if latest := h.chain.latest.Load(); latest != nil && latest.roles.registry.Peer(lender) != nil {
		h.feed.roll.Lack(lender)
	}
}

func (h *Host) lentTo(ticket []byte) string {
	p := h.chain.retain()
	if p == nil {
		return ""
	}
	defer p.Release()
	defer h.catchUnreadable(new(error))
	answer, _ := h.config.Broker.View(p.state).Documents(&ledgerv1.DocumentsRequest{Ticket: ticket})
	return answer.GetLoan().GetPeer()
}

// as runs a job whose context ends if its caller loses its role.
func (s carriageService) as(ctx context.Context, job func(context.Context, switchboard.Party) error) error {
	stream, err := s.openStream(ctx, carriers)
	if err != nil {
		return err
	}
	defer s.closeStream(stream)
	latest := s.chain.latest.Load()
	if latest == nil {
		return s.unavailable()
	}
	party := switchboard.Party{Key: stream.key, Gateway: latest.roles.byKey[stream.key]&Gateway != 0}
	if !party.Gateway {
		party.Owner = latest.roles.owner(stream.key)
	}
	return job(stream.ctx, party)
}

func (s carriageService) Stand(
	ctx context.Context, _ *carriagev1.StandRequest, stream carriagev1connect.CarriageServiceStandServerStream,
) error {
	return s.as(ctx, func(ctx context.Context, who switchboard.Party) error {
		return s.board.Stand(ctx, who, stream.Send)
	})
}

func (s carriageService) Fetch(
	ctx context.Context, fetch *carriagev1.FetchRequest, stream carriagev1connect.CarriageServiceFetchServerStream,
) error {
	return s.as(ctx, func(ctx context.Context, who switchboard.Party) error {
		return s.board.Fetch(ctx, who, fetch, func(piece []byte) error {
			return stream.Send(&carriagev1.FetchResponse{Piece: piece})
		})
	})
}

func (s carriageService) Supply(
	ctx context.Context, stream carriagev1connect.CarriageServiceSupplyServerStream,
) (*carriagev1.SupplyResponse, error) {
	return new(carriagev1.SupplyResponse), s.as(ctx, func(_ context.Context, who switchboard.Party) error {
		return s.board.Supply(who, stream.Receive)
	})
}
