package host

import (
	"context"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/route"
)

// steadyDeliveries is how many in a row one relay must have brought alone before its next is held. So relays
// that take a route over, or race for it, see each other at once.
const steadyDeliveries = 2

// A pace is when the other nodes get a small delivery that this one accepts. The zero value is at the next release.
type pace uint8

const (
	_ pace = iota
	// withThisRelease is for what was parked, and atOnce for a tacit delivery that came too late for that.
	withThisRelease
	atOnce
)

// holdInterval is the interval of this ledger's timetable, or zero if its nodes hold nothing.
func (h *Host) holdInterval() time.Duration {
	if h.config.GossipLag == nil || h.config.Cuts == nil || h.interval() < hold.LeastInterval {
		return 0
	}
	return h.interval()
}

// gossipWithin returns how soon the other nodes need a transaction that this one has just accepted. It needs the
// intake's lock. Batches never wait, because their gateway has held them already.
func (h *Host) gossipWithin(c *mempool.Candidate, from origin) time.Duration {
	switch {
	case from.pace == withThisRelease:
		return h.config.GossipLag() + unparkTime
	case from.pace == atOnce, c.Offered == 0, !h.mayHold(c.Peer, from.carrier, len(c.Raw())):
		return 0
	}
	lag := h.config.GossipLag()
	return lag + h.timetable().Wait(0, lag)
}

// mayHold reports whether a delivery of some size that a relay brings may wait. One that may need a rehearsal does not,
// since all routes wait while parked ones are admitted. It needs the intake's lock.
func (h *Host) mayHold(peer, carrier string, bytes int) bool {
	last := h.intake.carriers[peer]
	return h.holdInterval() > 0 && bytes < hold.MaxBytes && last.name == carrier && last.alone >= steadyDeliveries &&
		h.isPaced() && !h.intake.pool.MayRehearse(peer)
}

// isPaced reports whether a transaction must wait for a planned cut, and so loses nothing by being held.
func (h *Host) isPaced() bool { return h.config.CutsAtOnce == nil || !h.config.CutsAtOnce() }

// awaitPace returns true once a block has left the ledger paced and parking pays, or false when ctx ends.
func (h *Host) awaitPace(ctx context.Context) bool {
	for ctx.Err() == nil {
		latest := h.chain.latest.Load()
		if h.holdInterval() > 0 && h.isPaced() && h.parking.pays(time.Now(), h.holdInterval()) {
			return true
		}
		select {
		case <-latest.superseded:
		case <-ctx.Done():
		}
	}
	return false
}

// timetable counts from now.
func (h *Host) timetable() hold.Timetable {
	now := time.Now()
	return hold.Timetable{Cut: h.config.Cuts(now)[0].Sub(now), Interval: h.holdInterval()}
}

// carrier is the last relay to move a route.
type carrier struct {
	name string
	// alone counts its deliveries since another relay offered one.
	alone int
}

// after returns the carrier once a relay has offered a delivery, which was new or a duplicate.
func (c carrier) after(relay string, admission mempool.Admission) carrier {
	switch {
	case admission == mempool.Accepted && relay == c.name:
		c.alone++
	case admission == mempool.Accepted:
		c = carrier{relay, 1}
	case relay != c.name && relay != "":
		c.alone = 0
	}
	return c
}

// CheckTogether checks the headers of deliveries in one batch, which makes Offer quicker for each.
func (h *Host) CheckTogether(raws [][]byte) {
	var credentials []route.Credential
	h.intake.with(func(pool *mempool.Pool) {
		for _, raw := range raws {
			delivery, err := route.DecodeDelivery(raw)
			if err != nil {
				continue
			}
			now, registered := pool.Route(delivery.Seal.Source)
			if registered && delivery.Seal.Head.Segment > now.Pending.Segment {
				credential := route.Credential{Root: now.Root, Attestation: delivery.Proof.Attestation}
				credentials = append(credentials, credential)
			}
		}
	})
	h.config.Verifiers.CheckTogether(credentials)
}
