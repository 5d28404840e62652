package host

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/outbox"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// Proposal returns what the next block needs beside its transactions. The engine of the node that
// proposes calls it once for the block, and every node gives the same value to the broker. It works before Start.
func (h *Host) Proposal() (proposal broker.Proposal) {
	_, _ = rand.Read(proposal.Seed[:]) // documented never to fail
	proposal.Key, proposal.DiskLow = h.ring.Propose(), h.diskLow()
	return proposal
}

// BacksKey reports whether a validator may vote for a block that names this key. False may turn true at any time.
func (h *Host) BacksKey(offer keyring.Offer) bool { return h.ring.Backs(offer, time.Now()) }

// setKey reports the ledger's key after its last executed block.
func (h *Host) setKey(key broker.OwnKey) {
	h.ring.SetTip(key.Public, key.Retired)
	if h.ring.Wanted() {
		wake.Raise(h.intake.arrived)
	}
}

// announcer tells every relay's stream of the ledger's key, for the relay to show to the peers (R19).
type announcer struct {
	mu    sync.Mutex
	boxes map[*outbox.Box]struct{}
	// current is the announcement of key. While it is short of a rotation that is lost, it is made again at each block.
	key     route.Key
	current []byte
	short   bool
}

// announceTo has the announcement go with a stream's first response, and each later one when it is final.
func (h *Host) announceTo(box *outbox.Box) (leave func()) {
	a := &h.announcer
	a.mu.Lock()
	defer a.mu.Unlock()
	h.renewAnnouncement()
	a.boxes[box] = struct{}{}
	box.SetAnnouncement(a.current)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.boxes, box)
	}
}

// announceKey follows each published block. It reads no history while no relay listens, since a node
// that is catching up has none.
func (h *Host) announceKey() {
	h.announcer.mu.Lock()
	defer h.announcer.mu.Unlock()
	if len(h.announcer.boxes) > 0 {
		h.renewAnnouncement()
	}
}

// renewAnnouncement needs the announcer's lock.
func (h *Host) renewAnnouncement() {
	a, latest := &h.announcer, h.chain.latest.Load()
	if latest.key.Key == a.key && !a.short {
		return
	}
	announcement, short, err := h.proveKey(latest)
	if err != nil {
		h.config.Logger.Error("cannot announce the ledger's encryption key", "error", err)
		return
	}
	if a.short = short; bytes.Equal(announcement, a.current) {
		return
	}
	a.key, a.current = latest.key.Key, announcement
	for box := range a.boxes {
		box.SetAnnouncement(announcement)
		box.Wake()
	}
}

// proveKey makes the announcement of a publication's key. The rotations let a peer check it even though the segments
// that tell it of them wait for this very key. If one is lost it is short, and serves the peers that took that one.
func (h *Host) proveKey(p *Publication) (announcement []byte, short bool, err error) {
	heights := p.roles.registry.Rotations
	before, _ := slices.BinarySearch(heights, p.key.Height)
	var rotations [][]byte
	for _, height := range heights[max(0, before-limit.AnnouncedRotations):before] {
		switch rotation, err := h.proveClaim(p, height, route.RotationTopic); {
		case errors.Is(err, history.ErrProofLost):
			rotations, short = nil, true
		case err != nil:
			return nil, false, err
		default:
			rotations = append(rotations, rotation)
		}
	}
	proof, err := h.proveClaim(p, p.key.Height, route.KeyTopic)
	if err != nil {
		return nil, false, err
	}
	return route.EncodeAnnouncement(rotations, proof), short, nil
}

func (h *Host) proveClaim(p *Publication, height uint64, topic route.Topic) ([]byte, error) {
	block, err := p.block, error(nil)
	if height != block.GetHeight() {
		block, err = h.history.Keep(height)
	}
	if err != nil {
		return nil, err
	}
	position := slices.IndexFunc(block.GetStatements(), topic.Matches)
	if position < 0 {
		return nil, fmt.Errorf("block %d has no %s statement", height, topic)
	}
	return route.Commit(block.GetStatements()).Prove(position, block.GetAttestation()).Append(nil), nil
}

// admitAnnouncement takes a peer's key from a relay. Nothing answers it: a peer refuses what is
// encrypted to its old key, and the relay then brings the announcement again.
//
// A bad one is only counted. It may be a third ledger's, and the relay's stream has other routes to carry.
func (h *Host) admitAnnouncement(raw []byte) mempool.Admission {
	admission := mempool.Invalid
	if len(raw) > 0 && raw[0] == route.AnnouncementTag {
		admission = h.admit(raw, origin{client: true}).Admission
	}
	h.counts.announcements[admission].Add(1)
	return admission
}

// Kept returns the statements and attestation of a block with a rotation or a new encryption key, even after
// it has gone to the archive. It works before Start.
func (h *Host) Kept(height uint64) (*ledgerv1.Block, error) { return h.history.Keep(height) }

// Vouched is history.History.Vouched. It works before Start.
func (h *Host) Vouched(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	return h.history.Vouched(ctx, height)
}

// VouchedTime is history.History.VouchedTime. It works before Start.
func (h *Host) VouchedTime(ctx context.Context, height uint64) (int64, error) {
	return h.history.VouchedTime(ctx, height)
}
