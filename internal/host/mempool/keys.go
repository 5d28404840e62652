package mempool

import (
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// trimAnnouncement cuts the rotations that the ledger has taken off an announcement that is over the peer's terms.
// Eight rotations of a large set of validators are.
func (p *Pool) trimAnnouncement(c *Candidate) {
	l := p.byPeer[c.Peer]
	if l == nil || uint64(len(c.raw)) <= l.maxDeliveryBytes {
		return
	}
	if tx, err := txn.Parse(p.config.Target, c.entry.tx.Announcement.Since(l.pending.Root)); err == nil {
		c.raw, c.entry.tx = tx.Raw, tx
	}
}

// newestKey is the last of a peer's keys that the pool admitted, as of a trust root. Before rules 4 the state forgets
// its number at a rotation on the way to its attester, and would take an earlier key again (R19).
type newestKey struct {
	route.HeldKey
	root route.TrustRoot
}

func (k *newestKey) follow(pending route.Receiver) {
	switch {
	case pending.Key.Public != k.Public:
		*k = newestKey{}
	case !pending.Root.Equal(k.root):
		*k = newestKey{k.After(pending.Root), pending.Root}
	}
}
