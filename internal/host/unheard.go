package host

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// gatewaysDoubtKeysFor is how long they withdraw and cancel nothing while a peer is unheard, under rules 7. They
// cannot tell which keys have calls, so it must end.
const gatewaysDoubtKeysFor = time.Minute

// holdBatchFor bounds that wait for each peer, since the batch's session waits with it.
const holdBatchFor = 3 * time.Second

// unheard has the peers that may have seen calls which the node's data lacks. It is safe for concurrent use.
type unheard struct {
	mu    sync.Mutex
	peers []string
	// since is when there were first any, and changed when they last changed.
	since, changed time.Time
	// held has when a batch was first left out for each. awaited has those too, and the ones that gateways have named.
	held    map[string]time.Time
	awaited sync.Map
}

// SetUnheard names, in order, the peers that have yet to say that they have seen no later block than the node started
// with. The node's blocks then save no call to those, and it denies none that they may have.
func (h *Host) SetUnheard(peers []string) {
	u := &h.unheard
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(peers) > 0 && u.since.IsZero() {
		u.since, u.held = time.Now(), map[string]time.Time{}
	}
	if len(peers) == 0 && len(u.peers) > 0 {
		h.config.Logger.Info("every peer has now answered since the cold start")
	} else if len(peers) > 0 && len(u.peers) == 0 {
		h.config.Logger.Warn("calls to some peers wait until those have answered since the cold start",
			"peers", len(peers), "first", peers[0])
	}
	if len(peers) != len(u.peers) {
		u.changed = time.Now()
	}
	u.peers = peers
}

// IsAwaited reports whether a call has waited for an unheard peer.
func (h *Host) IsAwaited(peer string) bool {
	_, is := h.unheard.awaited.Load(peer)
	return is
}

func (u *unheard) has(peer string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Contains(u.peers, peer)
}

// await takes a gateway's word for that.
func (u *unheard) await(peers []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, peer := range peers {
		if at, found := slices.BinarySearch(u.peers, peer); found {
			u.awaited.Store(u.peers[at], true)
		}
	}
}

// ifHeard wraps the argument of one Fill. A gateway lets a call go once some nodes have heard its peer, and this one
// soon will, or else the next proposer has. So it leaves such a batch out for a moment, and does not refuse the call.
func (u *unheard) ifHeard(take func(*txn.Tx) Fate) func(*txn.Tx) Fate {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.peers) == 0 || time.Since(u.changed) >= holdBatchFor {
		return take
	}
	return func(tx *txn.Tx) Fate {
		if tx.Batch != nil && u.holds(tx.Batch) {
			return NoRoom
		}
		return take(tx)
	}
}

func (u *unheard) holds(batch *txn.Batch) (holds bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for i := range batch.Ops {
		for to := range batch.Ops[i].Callees {
			if at, found := slices.BinarySearch(u.peers, to.Ledger); found {
				peer := u.peers[at]
				u.held[peer] = cmp.Or(u.held[peer], time.Now())
				u.awaited.Store(peer, true)
				holds = holds || time.Since(u.held[peer]) < holdBatchFor
			}
		}
	}
	return holds
}

// Unheard gives the Env.Unheard of the next block.
func (h *Host) Unheard() broker.Unheard {
	return h.unheard.but(func(peer string) (gone bool) {
		_ = h.readStored(func(view *broker.View) { gone = view.Gone(peer) }) // A node with no state has no peers.
		return gone
	})
}

// but leaves out the peers that are gone. The time is by the clock as it is now, which may have been corrected.
func (u *unheard) but(isGone func(peer string) bool) broker.Unheard {
	u.mu.Lock()
	peers, since := slices.Clone(u.peers), u.since
	u.mu.Unlock()
	return broker.Unheard{
		Peers: slices.DeleteFunc(peers, isGone), SinceMs: time.Now().Add(-time.Since(since)).UnixMilli(),
	}
}

// forGateways gives the fields of Info by which they refuse what a block under rules 7 would take.
func (u *unheard) forGateways(isGone func(peer string) bool, current func() *registry.Registry) ([]string, bool) {
	now := u.but(isGone)
	return now.Peers, len(now.Peers) > 0 && current().InForce().Rules < registry.GuardedRules &&
		time.Since(time.UnixMilli(now.SinceMs)) < gatewaysDoubtKeysFor
}

// mayHave reports whether an unheard peer may have a call that the state lacks.
func (u *unheard) mayHave(isGone func(peer string) bool, call *ledgerv1.CallRef) bool {
	if call.GetPair() == nil {
		return u.but(isGone).MayHaveKey(call.GetKey())
	}
	peer, _, _ := strings.Cut(call.GetPair().GetTo(), "/")
	return u.but(isGone).Has(peer)
}
