package host

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect/v2"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/api/ferry/muster/v1/musterv1connect"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/muster"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/event"
)

// musterService ties relays' streams to the roll (R16).
type musterService struct{ *Host }

func (h *Host) registerMuster(server *connect.Server) {
	musterv1connect.RegisterMusterServiceHandler(server, musterService{h})
}

// Attend writes, and leaves receiving to a goroutine, as Carry does.
func (s musterService) Attend(ctx context.Context, link musterv1connect.MusterServiceAttendServerStream) error {
	stream, err := s.openStream(ctx, Relay)
	if err != nil {
		return err
	}
	defer s.closeStream(stream)
	first, err := link.Receive()
	if err != nil {
		return refusalOf(err)
	}
	attendant := s.feed.roll.Join(first.GetRank())
	defer attendant.Leave()
	s.readers.Go(func() {
		for {
			request, err := link.Receive()
			if err != nil {
				stream.end(refusalOf(err))
				return
			}
			attendant.Answer(request.GetRank())
		}
	})
	for {
		select {
		case <-attendant.Ready:
		case <-stream.ctx.Done():
		}
		if cause := context.Cause(stream.ctx); errors.Is(cause, io.EOF) {
			return nil
		} else if cause != nil {
			return cause
		}
		if summons := attendant.Next(); summons != nil {
			if err := link.Send(summons); err != nil {
				return err
			}
		}
	}
}

func (s musterService) Report(ctx context.Context, request *musterv1.ReportRequest) (*musterv1.ReportResponse, error) {
	if err := s.Authorize(ctx, Relay); err != nil {
		return nil, err
	}
	if s.chain.latest.Load().roles.registry.Peer(request.GetLost()) == nil {
		return nil, connect.Errorf(connect.CodeNotFound, "%.80q is not a peer of ledger %s", request.GetLost(),
			s.config.Ledger)
	}
	s.feed.roll.Report(request.GetLost())
	return new(musterv1.ReportResponse), nil
}

// reviewRoll keeps the roll open while the node serves. It needs the streams' lock.
func (h *Host) reviewRoll() {
	if h.chain.latest.Load() == nil || h.streams.paused.Load() {
		h.feed.roll.Close()
		return
	}
	h.feed.roll.Open(muster.Ledger{
		Owed:  h.owed,
		Peers: func() []string { return slices.Collect(maps.Keys(h.chain.latest.Load().heads)) },
	})
}

func (h *Host) owed(peers []string) (owed []broker.Owed) {
	p := h.chain.retain()
	if p == nil {
		return nil
	}
	defer p.Release()
	defer h.catchUnreadable(new(error))
	view := h.config.Broker.View(p.state)
	for _, peer := range peers {
		owed = append(owed, view.Owed(peer))
	}
	return owed
}

// tellRoll follows the pushes of a published block. It waits for no read of the state.
func (h *Host) tellRoll(p *Publication) {
	h.feed.roll.SetKeyReplaced(p.key.Height > 1)
	h.feed.roll.SetInterval(h.interval())
	// A frozen peer owes nothing, and a thaw cuts no segment.
	for notice, err := range event.Notices(p.block.GetNotices()) {
		if err == nil && notice.Kind == event.Thawed {
			go h.feed.roll.Sealed([]string{notice.Peer})
		}
	}
	if len(p.pushes) == 0 {
		return
	}
	for turn, duty := range muster.Duties {
		if h.hasTurn(p.block.GetHeight(), uint64(turn)) {
			head := p.pushes[rand.IntN(len(p.pushes))].bare
			h.feed.roll.Call(duty, head.GetPeer(), head.GetSegment())
		}
	}
	peers := make([]string, len(p.pushes))
	for i, push := range p.pushes {
		peers[i] = push.bare.GetPeer()
	}
	go h.feed.roll.Sealed(slices.Compact(peers))
}

// hasTurn reports whether this node makes one of a block's roll calls. Relays heed any node, so each call is made by
// only one, and the two by different ones. The turns are scattered, since blocks with segments may come at even steps.
func (h *Host) hasTurn(height, turn uint64) bool {
	siblings := h.config.Keyring.Siblings.Get()
	if len(siblings) == 0 {
		return true
	}
	own, place := identity.Public(h.config.Keyring.Key), uint64(0)
	for _, sibling := range siblings {
		if bytes.Compare(sibling.Key[:], own[:]) < 0 {
			place++
		}
	}
	return (rand.NewPCG(height, 0).Uint64()+turn)%uint64(len(siblings)+1) == place
}
