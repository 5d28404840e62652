package host

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// An announcement has only its ledger's last few rotations, and the segments with the others may be waiting for this
// ledger's key. So a relay brings the earlier ones, a page at a time, and the node follows them in memory. It uses
// them only to encrypt. The route's root still moves with its segments, and a block then takes the key (R19).

// A lineage is how far a peer's rotations have been proved to lead from its route's root.
type lineage struct {
	mu         sync.Mutex
	from, root route.TrustRoot
	height     uint64
	// key is the latest that has been proved from there.
	key route.Key
}

// Rotations takes a turn with the reads of routes, since it reads whole blocks too.
func (s service) Rotations(
	ctx context.Context, request *ledgerv1.RotationsRequest,
) (*ledgerv1.RotationsResponse, error) {
	select {
	case s.building <- struct{}{}:
		defer func() { <-s.building }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return read(s, func(p reading) (*ledgerv1.RotationsResponse, error) {
		page, err := s.rotationsSince(p, request.GetSince(), math.MaxUint64)
		return &ledgerv1.RotationsResponse{Rotations: page}, err
	})
}

// rotationsSince proves the first page of those that follow an encoded root, and are before some height.
func (h *Host) rotationsSince(p reading, root []byte, before uint64) (page [][]byte, _ error) {
	heights, size := p.Registry().Rotations, 0
	earlier, _ := slices.BinarySearch(heights, before)
	for _, height := range slices.Backward(heights[:earlier]) {
		rotation, err := h.proveClaim(p.Publication, height, route.RotationTopic)
		if errors.Is(err, history.ErrProofLost) {
			break // Those that follow serve a caller whose root it had named.
		} else if err != nil {
			return nil, err
		}
		if bytes.Equal(route.ClaimOfRotation(rotation).Value, root) {
			break
		}
		page, size = slices.Insert(page, 0, rotation), size+len(rotation)
		for size > limit.RotationPageBytes {
			page, size = page[:len(page)-1], size-len(page[len(page)-1])
		}
	}
	return page, nil
}

// followLineage is for an announcement that the mempool has refused. Unless the node can now encrypt to its key, it
// returns the encoded root after which it lacks the peer's rotations.
func (h *Host) followLineage(request *ledgerv1.ReadRouteRequest) (unprovedSince []byte) {
	peer := request.GetPeer()
	announcement, err := route.DecodeAnnouncement(request.GetAnnouncement())
	if err != nil || announcement.Ledger != peer {
		return nil
	}
	var (
		held       mempool.Route
		registered bool
	)
	h.intake.with(func(pool *mempool.Pool) { held, registered = pool.Route(peer) })
	verifiers, nowMs := h.config.Verifiers, time.Now().UnixMilli()
	if !registered || held.Frozen || announcement.CheckKind(held.Root.Kind) != nil ||
		verifiers.CheckExpiry(held.Root, nowMs) != nil {
		return nil
	}
	stored, _ := h.lineages.LoadOrStore(peer, new(lineage))
	l := stored.(*lineage)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.from.Equal(held.Root) {
		l.from, l.root, l.height, l.key = held.Root, held.Root, 0, route.Key{}
	}
	trust := route.Trust{Network: h.config.Network, Ledger: peer, Root: l.root}
	l.height = trust.Advance(verifiers, l.height, firstPageOf(request.GetRotations()))
	l.root = trust.Root

	receiver := route.Receiver{
		Network: h.config.Network, Source: peer, Root: l.root, Key: route.HeldKey{Key: l.key}, NowMs: nowMs,
	}
	if proved, err := receiver.CheckKey(verifiers, announcement); err == nil {
		l.key = proved.Key
	} else if !errors.Is(err, route.ErrReplay) {
		return l.root.Encode()
	}
	h.intake.with(func(pool *mempool.Pool) {
		now, registered := pool.Route(peer)
		if !registered {
			return
		}
		if h.intake.announce(now); now.Root.Equal(l.from) && !now.Frozen && l.key.Number > now.Key.Number {
			h.senders.set(peer, l.key.Public)
		}
	})
	return nil
}

// firstPageOf bounds the signatures that one read has the node check.
func firstPageOf(rotations [][]byte) [][]byte {
	size := 0
	for i, rotation := range rotations {
		if size += len(rotation); size > limit.RotationPageBytes {
			return rotations[:i]
		}
	}
	return rotations
}
