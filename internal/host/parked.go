package host

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/route"
)

// unparkTime is allowed for admitting what is parked. It leaves as one run at the end of that time.
const unparkTime = 5 * time.Millisecond

// parking is the tacit deliveries that wait for the next release before they are even checked. Nobody awaits their
// answers, and this node too checks many headers faster than one. A route has one at most: a later delivery is
// joined to it. See journal/route-blocks.md.
type parking struct {
	// mu is held while they are admitted, so that no later delivery passes them.
	mu      sync.Mutex
	waiting []parked
	bytes   int
	alarm   *time.Timer
}

type parked struct {
	peer string
	raw  []byte
	from origin
}

// deliver takes a relay's delivery, which it may park.
func (h *Host) deliver(next parked) {
	wait := h.parkingTime(next)
	if wait <= 0 {
		h.unparkRoute(next.peer)
		h.admitDelivery(next)
		return
	}
	p := &h.parking
	p.mu.Lock()
	defer p.mu.Unlock()
	if older, found := p.take(next.peer); found {
		next = h.join(older, next)
	}
	if p.alarm == nil {
		p.alarm = time.AfterFunc(wait, h.unpark)
	}
	p.waiting, p.bytes = append(p.waiting, next), p.bytes+len(next.raw)
	if p.bytes >= hold.MaxRunBytes || len(p.waiting) >= hold.MaxRun {
		h.admitParked()
	}
}

func (h *Host) parkingTime(d parked) time.Duration {
	if !d.from.tacit || h.config.GossipLag == nil {
		return 0
	}
	var within time.Duration
	h.intake.with(func(*mempool.Pool) { within = h.holdFor(d.peer, d.from.carrier, len(d.raw)) })
	return within - h.config.GossipLag() - unparkTime
}

// join returns one delivery for both, or admits the older and returns the newer.
func (h *Host) join(older, newer parked) parked {
	first, firstErr := route.DecodeDelivery(older.raw)
	second, secondErr := route.DecodeDelivery(newer.raw)
	if firstErr == nil && secondErr == nil && older.from == newer.from {
		if joined := route.Join(first, second); joined != nil {
			return parked{newer.peer, joined, newer.from}
		}
	}
	h.admitDelivery(older)
	return newer
}

// take removes a route's delivery. It needs the lock.
func (p *parking) take(peer string) (d parked, found bool) {
	at := slices.IndexFunc(p.waiting, func(d parked) bool { return d.peer == peer })
	if at < 0 {
		return parked{}, false
	}
	d = p.waiting[at]
	p.waiting, p.bytes = slices.Delete(p.waiting, at, at+1), p.bytes-len(d.raw)
	return d, true
}

// unparkRoute comes before anything that continues a route or asks for its cursor. The other nodes still get the
// delivery at the release.
func (h *Host) unparkRoute(peer string) {
	h.parking.mu.Lock()
	defer h.parking.mu.Unlock()
	if d, found := h.parking.take(peer); found {
		h.admitDelivery(d)
	}
}

func (h *Host) unpark() {
	h.parking.mu.Lock()
	defer h.parking.mu.Unlock()
	h.admitParked()
}

// admitParked needs the parking's lock.
func (h *Host) admitParked() {
	p := &h.parking
	if p.alarm == nil {
		return
	}
	p.alarm.Stop()
	raws := make([][]byte, len(p.waiting))
	for i, d := range p.waiting {
		raws[i] = d.raw
	}
	h.CheckTogether(raws)
	for _, d := range p.waiting {
		d.from.released = true
		h.admitDelivery(d)
	}
	p.waiting, p.bytes, p.alarm = nil, 0, nil
}

func (h *Host) admitDelivery(d parked) {
	h.counts.deliveries[h.admit(d.raw, d.from).Admission].Add(1)
	if d.from.tacit {
		d.from.submitter.wakeIfFilled() // its request may be long over
	}
}
