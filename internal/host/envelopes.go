package host

import (
	"errors"
	"sync"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

// Segments leave a node only through encrypt, and a relay's deliveries enter only through takeEnvelope (R18).
// Blocks, and what the ledger's nodes pass to each other, are in the clear.

// senders encrypt to each peer's latest key. A key counts from its admission to the mempool: its proof
// has been checked by then, and the block only makes the node remember it.
type senders struct {
	mu     sync.Mutex
	byPeer map[string]*envelope.Sender
}

func (s *senders) set(peer string, key route.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byPeer[peer] = envelope.NewSender(key)
	if key.IsZero() {
		delete(s.byPeer, peer)
	}
}

// encrypt returns nil while the peer has announced no key that works. The route then waits.
func (h *Host) encrypt(peer string, start route.Hash, bodies [][]byte, proof route.Proof) []byte {
	h.senders.mu.Lock()
	sender := h.senders.byPeer[peer]
	h.senders.mu.Unlock()
	if sender == nil {
		return nil
	}
	encrypted, err := sender.Encrypt(start, bodies, proof)
	if err != nil {
		h.config.Logger.Warn("the peer announced an unfit encryption key; its admin must replace it", "peer", peer,
			"error", err)
		h.senders.set(peer, route.PublicKey{})
	}
	return encrypted
}

// takeEnvelope opens an envelope and takes its delivery. One that does not open leaves no trace, so
// it cannot stand in the way of a sound copy.
func (h *Host) takeEnvelope(encoded []byte, from origin) {
	sealed, err := envelope.Decode(encoded)
	if err != nil {
		h.refuse(&mempool.Candidate{Admission: mempool.Invalid, Detail: err.Error()}, from)
		return
	}
	delivery, err := sealed.Open(h.ring.Keys()...)
	if err == nil {
		h.ring.Opened(sealed.Seal.Source)
		h.deliver(parked{sealed.Seal.Source, delivery, from})
		return
	}
	refusal := &mempool.Candidate{
		Admission: mempool.Invalid, Detail: err.Error(), Peer: sealed.Seal.Source, Offered: sealed.Seal.Head.Segment,
	}
	if errors.Is(err, envelope.ErrOtherKey) {
		// An honest relay meets this when a key is replaced. It reads the segments again, as after any gap.
		refusal.Admission = mempool.Gap
		latest := h.chain.latest.Load()
		if latest != nil && latest.roles.registry.Peer(refusal.Peer) != nil &&
			h.ring.Misaddressed(refusal.Peer, time.Now()) {
			wake.Raise(h.intake.arrived)
		}
	}
	h.unparkRoute(refusal.Peer) // the answer has its cursor
	h.refuse(refusal, from)
}

// refuse answers a relay about an offer that never reached the mempool.
func (h *Host) refuse(refusal *mempool.Candidate, from origin) {
	h.counts.deliveries[refusal.Admission].Add(1)
	h.intake.with(func(*mempool.Pool) { h.intake.report(refusal, from) })
}
