package keyring

import (
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// A peer may hold a key that this ledger never had, with a later number than the ledger's own: one that was made while
// the ledger ran on a backup. The peer then takes no announcement of the true key, and only a new key mends the route.
const (
	// A relay brings the announcement after one refusal. So many in a row, over firstDoubt, show that it does not help.
	leastRefusals = 4
	// The wait doubles with each key that is given up, since a relay can feign all this.
	firstDoubt, lastDoubt = 10 * time.Second, 10 * time.Minute
)

// misaddressed is the peers whose envelopes are for no key that this node holds. The ring's lock guards all but any.
type misaddressed struct {
	any    atomic.Bool
	byPeer map[string]refusals
	// outranked is the key that was last given up, and wait how long the next is kept.
	outranked route.PublicKey
	wait      time.Duration
}

type refusals struct {
	key   route.PublicKey
	count int
	since time.Time
}

// Misaddressed notes an envelope from a registered peer that is for another key. It reports whether the ledger now
// needs a new one.
func (r *Ring) Misaddressed(peer string, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.misaddressed
	if r.held[r.tip] == nil || m.outranked == r.tip {
		return false
	}
	seen := m.byPeer[peer]
	if seen.key != r.tip {
		seen = refusals{key: r.tip, since: now}
	}
	seen.count++
	m.byPeer[peer] = seen
	m.any.Store(true)
	if seen.count < leastRefusals || now.Sub(seen.since) < m.wait {
		return false
	}
	m.outranked, m.wait = r.tip, min(2*m.wait, lastDoubt)
	r.log.Warn("a peer keeps encrypting to a key that this ledger does not have, so it will propose another",
		"peer", peer)
	return true
}

// Opened notes an envelope from a peer that a key has opened.
func (r *Ring) Opened(peer string) {
	if m := &r.misaddressed; m.any.Load() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(m.byPeer, peer)
		m.any.Store(len(m.byPeer) > 0)
	}
}
