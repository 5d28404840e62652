package host

import (
	"slices"
	"strings"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
)

// gatewaysDoubtKeysFor is how long they withdraw and cancel nothing while a peer is unheard, under rules 7. They
// cannot tell which keys have calls, so it must end.
const gatewaysDoubtKeysFor = time.Minute

// unheard has the peers that may have seen calls which the node's data lacks. It is safe for concurrent use.
type unheard struct {
	mu    sync.Mutex
	peers []string
	// since is when there were first any.
	since time.Time
}

// SetUnheard names the peers that have yet to say that they have seen no later block than the node started with.
// The node's blocks then save no call to those, and it denies none that they may have.
func (h *Host) SetUnheard(peers []string) {
	u := &h.unheard
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(peers) > 0 && u.since.IsZero() {
		u.since = time.Now()
	}
	if len(peers) == 0 && len(u.peers) > 0 {
		h.config.Logger.Info("every peer has now answered since the cold start")
	} else if !slices.Equal(peers, u.peers) {
		h.config.Logger.Warn("calls to some peers wait until those have answered since the cold start",
			"peers", len(peers), "first", peers[0])
	}
	u.peers = peers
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
