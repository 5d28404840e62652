package host

import (
	"sync"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// SignPoll is how soon an engine asks MaySign again.
	SignPoll = 5 * time.Millisecond
	// listCallersEvery spares most blocks a look at every route. A newer caller has just been heard by its delivery.
	listCallersEvery = time.Second
)

// noteSeal takes a verified delivery for its source's word, and has that asked at once if it is too old.
func (h *Host) noteSeal(c *mempool.Candidate) {
	if h.config.Sightings.AskSource == nil {
		return
	}
	if sealed, delivery := c.SealedAt(); delivery != nil {
		h.sightings.Assured(c.Peer, delivery.Seal.Head.Segment, sealed)
		h.sightings.Holds(delivery)
	}
}

// ifAssured wraps the argument of one Fill.
func (h *Host) ifAssured(take func(*txn.Tx) Fate) func(*txn.Tx) Fate {
	return func(tx *txn.Tx) Fate {
		if tx.Delivery != nil && h.sightings.Holds(tx.Delivery) {
			return NoRoom
		}
		return take(tx)
	}
}

// callers are the peers whose calls the ledger holds, and any block may run.
type callers struct {
	mu     sync.Mutex
	listed time.Time
	peers  []string
}

// MaySign reports whether each peer whose calls a decided block may run has had a fresh chance to show a settlement.
// It does not wait. Unless the node is dismissed it is soon true, since the block has other peers' calls too.
func (h *Host) MaySign(txs [][]byte) bool {
	if h.config.Sightings.AskSource == nil {
		return true
	}
	asked := false
	ask := func(peer string) { asked = h.sightings.IsAsking(peer) || asked }
	// A node with no state has no peers.
	_ = h.readStored(func(view *broker.View) {
		for _, peer := range h.callers.in(view) {
			ask(peer)
		}
		for _, raw := range txs {
			if peer := route.SourceOf(raw); peer != "" && view.Registry().Peer(peer) != nil {
				ask(peer)
			}
		}
	})
	return h.MayFollow() && !asked
}

// MayFollow is MaySign for a block that is attested already. Only a dismissal holds that up.
func (h *Host) MayFollow() bool { return !h.sightings.MayBeDismissed() }

func (c *callers) in(view *broker.View) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The monotonic clock stands still while a machine is suspended.
	if now := time.Now().Round(0); now.Sub(c.listed).Abs() >= listCallersEvery {
		c.listed, c.peers = now, view.Callers()
	}
	return c.peers
}
