package host

import (
	"bytes"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// minPreviewBytes is where the time saved is worth a second exchange.
	minPreviewBytes = 48 << 10
	// maxRoutePreviewBytes may await finality on one route. They fit a stream's outbox, and what the
	// destination keeps. The rest is pushed whole.
	maxRoutePreviewBytes = 28 << 20
)

// An upcoming segment has been previewed, and its block is not yet published.
type upcoming struct {
	// full has the preview, and bare announces it.
	full, bare *ledgerv1.Head
	height     uint64
	commitment route.Hash
	// position is that of its seal in the block, and room the length of the zeros in the preview.
	position, room int
}

// to is nil for a watcher that wants no previews.
func (u upcoming) to(w watcher) *ledgerv1.Head {
	switch {
	case !w.previews:
		return nil
	case w.deliveries:
		return u.full
	}
	return u.bare
}

// Preview sends a block's large segments ahead, as deliveries with zeros for their attestation. They then
// travel and are hashed while the block awaits finality, and cost no more time at Publish than small ones.
//
// An engine may call it as soon as a block has run, and before its Prepare. The block may still be lost:
// a preview proves nothing, and those of the next block at that height replace it.
func (h *Host) Preview(block *ledgerv1.Block, segments []broker.Sealed) {
	// Attestations seldom change their length. When one does, its segments are pushed whole.
	room := len(h.chain.latest.Load().block.GetAttestation())
	commit := sync.OnceValue(func() route.Commitment { return route.Commit(block.GetStatements()) })
	spent := h.feed.dropFrom(block.GetHeight())
	var previews []upcoming
	for i, segment := range segments {
		peer, number := segment.Seal.Destination, segment.Seal.Head.Segment
		if room == 0 || len(segment.Body) < minPreviewBytes || spent[peer]+len(segment.Body) > maxRoutePreviewBytes {
			continue
		}
		blank := h.encrypt(peer, segment.Previous, [][]byte{segment.Body}, commit().Prove(i, make([]byte, room)))
		if blank == nil {
			continue
		}
		spent[peer] += len(blank)
		previews = append(previews, upcoming{
			full:   &ledgerv1.Head{Peer: peer, Upcoming: number, Bytes: uint32(len(blank)), Delivery: blank},
			bare:   &ledgerv1.Head{Peer: peer, Upcoming: number, Bytes: uint32(len(blank))},
			height: block.GetHeight(), commitment: commit().Root(), position: i, room: room,
		})
	}
	h.feed.preview(previews)
}

// complete returns the preview with its attestation, for a watcher that was sent none.
func complete(preview, attestation []byte) []byte {
	delivery := bytes.Clone(preview)
	decoded, err := envelope.Decode(delivery)
	if err != nil {
		panic("host: our own delivery does not decode: " + err.Error())
	}
	copy(decoded.Proof.Attestation, attestation)
	return delivery
}

// dropFrom forgets the previews of lost blocks, and returns the bytes of the rest for each peer.
func (f *feed) dropFrom(height uint64) map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.upcoming = slices.DeleteFunc(f.upcoming, func(u upcoming) bool { return u.height >= height })
	spent := map[string]int{}
	for _, u := range f.upcoming {
		spent[u.bare.GetPeer()] += int(u.bare.GetBytes())
	}
	return spent
}

func (f *feed) preview(previews []upcoming) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.upcoming = append(f.upcoming, previews...)
	for _, u := range previews {
		for _, w := range f.watchers[u.bare.GetPeer()] {
			if head := u.to(w); head != nil {
				w.outbox.addHead(head)
				w.outbox.wake()
			}
		}
	}
}

// previewsOf returns the previews that a block's attestation completes, by the positions of their seals.
func (f *feed) previewsOf(block *ledgerv1.Block, commitment route.Hash) map[int][]byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	previews := map[int][]byte{}
	for _, u := range f.upcoming {
		if u.height == block.GetHeight() && u.commitment == commitment && u.room == len(block.GetAttestation()) {
			previews[u.position] = u.full.GetDelivery()
		}
	}
	return previews
}
