package muster

import (
	"time"

	"tidewater.example/ferry/broker"
)

// lackLasts is how long after a wave was due a further report still continues the waves. It outlasts a gateway's round
// of several nodes at which its fetches hang.
const lackLasts = 5 * time.Minute

func (d *debt) lapsed(now time.Time) bool { return now.Sub(d.dueAt) > lackLasts }

// Lack reports that a fetch of a peer's document has failed, or was slow. While that is repeated, relays are summoned
// as for a call that is overdue. One that checks a route also stands for its ledgers' documents. The caller has checked
// that the ledger is a peer.
func (r *Roll) Lack(peer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.gathered {
		return
	}
	d, now := &r.debts, time.Now()
	if lack := d.lacks[peer]; lack == nil || lack.lapsed(now) {
		// The gateway may be served at the next node that it tries.
		d.lacks[peer] = &debt{owed: broker.Owed{Calls: 1}, dueAt: now.Add(waveEvery)}
	} else if !now.Before(lack.dueAt) {
		summon(d.wave(now, lack, r.live()), peer)
	}
}
