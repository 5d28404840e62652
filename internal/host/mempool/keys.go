package mempool

import (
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

func (e entry) isOpening() bool { return e.tx.Announcement != nil && e.tx.Announcement.IsOpening() }
