package host

import (
	"context"
	"encoding/binary"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/route"
)

func (s service) Survey(_ context.Context, request *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
	return read(s, func(r reading) (*ledgerv1.SurveyResponse, error) {
		response := &ledgerv1.SurveyResponse{Height: r.height}
		if request.GetBrief() {
			response.Brief = s.brief(r.Publication)
			return response, nil
		}
		for _, peer := range r.Registry().Peers {
			response.Heads = append(response.Heads, r.head(peer.Name))
		}
		s.intake.with(func(pool *mempool.Pool) {
			for _, now := range pool.Routes() {
				cursor := cursorOf(now)
				cursor.Carrier, cursor.Unassured = s.intake.carriers[now.Peer].name, pool.IsHeld(now.Peer)
				response.Cursors = append(response.Cursors, cursor)
			}
		})
		return response, nil
	})
}

func (h *Host) brief(p *Publication) *ledgerv1.Brief {
	peers := p.roles.registry.Peers
	list := func() []uint64 { return make([]uint64, len(peers)) }
	brief := &ledgerv1.Brief{
		Heads: list(), HeadLinks: list(), Cursors: list(), CursorLinks: list(), Open: make([]bool, len(peers)),
		HeadAgesMs: list(),
	}
	var names strings.Builder
	for i := range peers {
		names.WriteString(peers[i].Name)
		names.WriteByte(' ')
		var link route.Hash
		head, ageMs := h.feed.head(peers[i].Name)
		if read := p.head(peers[i].Name); read.GetSegment() > head.GetSegment() {
			// A block can be read a moment before it is pushed.
			head, ageMs = read, 1
		}
		brief.HeadAgesMs[i] = ageMs
		copy(link[:], head.GetLink())
		brief.Heads[i], brief.HeadLinks[i] = head.GetSegment(), binary.BigEndian.Uint64(link[:])
	}
	brief.Peers = names.String()
	h.intake.with(func(pool *mempool.Pool) {
		for i := range peers {
			now, registered := pool.Route(peers[i].Name)
			brief.Cursors[i], brief.CursorLinks[i] = now.Pending.Segment, binary.BigEndian.Uint64(now.Pending.Link[:])
			brief.Open[i] = registered && !now.Frozen && !now.Full
		}
	})
	return brief
}
