package host

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// One read brings up to readBytes, about 13,000 calls of 300 bytes, so a relay that reads again at once
	// fills any block in a few round trips. It comes in deliveries of pieceBytes: their proofs cost under
	// 0.2%, and the destination can share a block between routes that finely.
	readBytes = 4 << 20
	// With its proof, a piece fits a Cosmos SDK chain's transaction, whatever the terms allow.
	pieceBytes = limit.SegmentBytes
	// readSegments bounds the work of a read, when segments are tiny.
	readSegments = limit.DeliverySegments
	// mostBuilding bounds the answers that are being made, for all relays. Each reads whole blocks for their proofs.
	mostBuilding = 8
)

// ReadRoute needs nothing but state and block records (R13). It returns no deliveries if there is nothing
// after the segment, if the peer has acked the next one, which is then pruned, or if it has announced no key.
func (s service) ReadRoute(
	ctx context.Context, request *ledgerv1.ReadRouteRequest,
) (*ledgerv1.ReadRouteResponse, error) {
	return s.readRoute(ctx, request, false)
}

// ReadTails holds one answer at a time, so it is charged as one read. No route may keep those after it waiting.
func (s service) ReadTails(
	ctx context.Context, request *ledgerv1.ReadTailsRequest, link ledgerv1connect.LedgerServiceReadTailsServerStream,
) error {
	if err := checkCount("routes", len(request.GetRoutes()), maxWatches); err != nil {
		return err
	}
	for _, tail := range request.GetRoutes() {
		if err := s.Authorize(ctx, Relay); err != nil {
			return err
		}
		response, _ := s.readRoute(ctx, tail, true) // The relay learns the reason when it reads the route alone.
		if err := link.Send(&ledgerv1.ReadTailsResponse{Deliveries: response.GetDeliveries()}); err != nil {
			return err
		}
	}
	return nil
}

func (s service) readRoute(
	ctx context.Context, request *ledgerv1.ReadRouteRequest, hurried bool,
) (*ledgerv1.ReadRouteResponse, error) {
	var unprovedSince []byte
	if announced := request.GetAnnouncement(); len(announced) > 0 && s.admitAnnouncement(announced) == mempool.Invalid {
		unprovedSince = s.followLineage(request)
	}
	caller, _ := rpcserver.Caller(ctx)
	relay := registry.Key(caller)
	wished, err := read(s, func(p reading) (*wish, error) { return wishOf(p, relay, request), nil })
	if err != nil {
		return nil, err
	}
	if hurried && s.feed.readers.mustWait(*wished) {
		return new(ledgerv1.ReadRouteResponse), nil
	}
	allowed, err := s.feed.readers.admit(ctx, *wished)
	if err != nil {
		return nil, err
	}
	if room := request.GetRoomBytes(); room != 0 {
		allowed = int(min(room, uint64(allowed)))
	}
	select {
	case s.building <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	endTurn := sync.OnceFunc(func() { <-s.building })
	defer endTurn()
	return read(s, func(p reading) (*ledgerv1.ReadRouteResponse, error) {
		peer := p.Registry().Peer(request.GetPeer())
		if peer == nil {
			return nil, connect.Errorf(connect.CodeNotFound, "%.80q is not a peer of ledger %s", request.GetPeer(),
				s.config.Ledger)
		}
		response := &ledgerv1.ReadRouteResponse{Head: p.head(request.GetPeer()), UnprovedSince: unprovedSince}
		after := request.GetAfter()
		if after >= response.Head.GetSegment() {
			return response, nil
		}
		if after == 0 && len(request.GetTrustRoot()) > 0 {
			response.Opening = s.proveOpening(ctx, p, peer.Name, request.GetTrustRoot(), endTurn)
		}
		last := min(response.Head.GetSegment(), after+readSegments)
		piece := min(pieceBytes, allowed)
		through := s.firstUnder(p, peer, after, last, request.GetTrustRoot())
		for size := 0; after < last && size+piece <= allowed; {
			delivery, segments, err := s.rebuild(ctx, p, peer, stretch{after, through, last}, piece, endTurn)
			if err != nil || delivery == nil {
				return response, err
			}
			response.Deliveries = append(response.Deliveries, delivery)
			s.feed.readers.served(relay, peer.Name, after+segments)
			after, size = after+segments, size+len(delivery)
		}
		return response, nil
	})
}

func wishOf(p reading, relay registry.Key, request *ledgerv1.ReadRouteRequest) *wish {
	w := &wish{relay: relay, peer: request.GetPeer(), after: request.GetAfter()}
	for number := w.after + 1; w.least < leastReadBytes; number++ {
		segment, kept := p.Segment(w.peer, number)
		if !kept {
			break
		}
		w.least, w.backlog = w.least+len(segment.Body), w.backlog || segment.Height+backlogBlocks <= p.height
	}
	return w
}

// proveOpening returns nil unless a few rotations lead from an encoded root to that of a route's first seal (R14).
func (h *Host) proveOpening(ctx context.Context, p reading, peer string, root []byte, beforeWait func()) []byte {
	first, kept := p.Segment(peer, 1)
	if !kept {
		return nil
	}
	rotations, _ := h.rotationsSince(p, root, first.Height)
	if len(rotations) == 0 || len(rotations) > limit.AnnouncedRotations {
		return nil
	}
	seal, err := h.proveSeal(ctx, p, first, beforeWait)
	if err != nil {
		return nil // The read of the segment fails alike.
	}
	return route.EncodeAnnouncement(rotations, seal.Append(nil))
}

// firstUnder returns the first waiting segment that a root has sealed, if a rotation to that root is waiting too, and
// one delivery can hold all up to there. Otherwise it returns zero. A peer that admitted this ledger after the rotation
// can check no earlier seal, but that segment's link covers those before it (R14).
func (h *Host) firstUnder(p reading, peer *registry.Peer, after, last uint64, root []byte) uint64 {
	room, inOffice := int(peer.Send.DeliveryBytes)-limit.ProofBytes, false
	for number := after + 1; number <= last && len(root) > 0; number++ {
		segment, kept := p.Segment(peer.Name, number)
		if room -= len(segment.Body) + binary.MaxVarintLen32; !kept || room < 0 {
			break
		}
		if inOffice {
			return number
		}
		if segment.Rotation {
			rotation, _ := h.proveClaim(p.Publication, segment.Height, route.RotationTopic) // A reseal has none.
			inOffice = bytes.Equal(route.ClaimOfRotation(rotation).Value, root)
		}
	}
	return 0
}

// A stretch is the segments that follow after, up to last. No delivery of them may end before through.
type stretch struct{ after, through, last uint64 }

// rebuild makes one envelope of the first segments of a stretch, of piece bytes at most if it can, and says how many it
// holds. It calls beforeWait if it may have to wait for the archive.
func (h *Host) rebuild(
	ctx context.Context, p reading, peer *registry.Peer, of stretch, piece int, beforeWait func(),
) (delivery []byte, segments uint64, err error) {
	var (
		start  route.Hash
		bodies [][]byte
		end    broker.Segment
	)
	// The terms promise that one segment always fits, so the first is taken without counting.
	room := min(piece, int(peer.Send.DeliveryBytes)-limit.ProofBytes)
	for number := of.after + 1; number <= of.last; number++ {
		segment, kept := p.Segment(peer.Name, number)
		room -= len(segment.Body) + binary.MaxVarintLen32
		if !kept || (room < 0 && len(bodies) > 0 && number > of.through) {
			break
		}
		if len(bodies) == 0 {
			start = segment.Previous
		}
		bodies, end = append(bodies, segment.Body), segment
		if segment.Rotation && number >= of.through {
			break // only the new validators attest what follows (R14)
		}
	}
	segments = uint64(len(bodies))
	if segments == 0 {
		return nil, 0, nil
	}
	seal, err := h.proveSeal(ctx, p, end, beforeWait)
	if err != nil {
		return nil, 0, err
	}
	return h.encrypt(peer.Name, start, bodies, seal), segments, nil
}

func (h *Host) proveSeal(ctx context.Context, p reading, of broker.Segment, beforeWait func()) (route.Proof, error) {
	block, err := h.history.Keep(of.Height)
	if err != nil {
		beforeWait()
		block, err = h.record(ctx, p.Publication, of.Height)
	}
	if err != nil {
		return route.Proof{}, err
	}
	if of.Position >= len(block.GetStatements()) {
		return route.Proof{}, connect.Errorf(connect.CodeInternal, "block %d of ledger %s lacks the seal of segment %d",
			of.Height, h.config.Ledger, of.Head.Segment)
	}
	return route.Commit(block.GetStatements()).Prove(of.Position, block.GetAttestation()), nil
}
