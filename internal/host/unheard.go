package host

import (
	"slices"
	"strings"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// keysInDoubtFor is how long a node says of no key that it has no call, while a peer is unheard. A key names no peer,
// so a longer wait would let one member that is down hold up the apps and connectors of every pair.
const keysInDoubtFor = time.Minute

// unheard has the peers that may have seen calls which the node's data lacks. It is safe for concurrent use.
type unheard struct {
	mu    sync.Mutex
	peers []string
	// since is when there were first any.
	since time.Time
}

// SetUnheard names the peers that have yet to say that they have seen no later block than the node started with.
// Gateways then take no call to those, and the node denies none.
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

// in leaves out the peers that are gone. keys says that any key's call may be with one of the rest.
func (u *unheard) in(isGone func(peer string) bool) (peers []string, keys bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	peers = slices.DeleteFunc(slices.Clone(u.peers), isGone)
	return peers, len(peers) > 0 && time.Since(u.since) < keysInDoubtFor
}

// mayHave reports whether an unheard peer may have a call that the state lacks.
func (u *unheard) mayHave(isGone func(peer string) bool, call *ledgerv1.CallRef) bool {
	peers, keys := u.in(isGone)
	if call.GetPair() == nil {
		return keys
	}
	peer, _, _ := strings.Cut(call.GetPair().GetTo(), "/")
	return slices.Contains(peers, peer)
}
