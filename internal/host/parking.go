package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/outbox"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/route"
)

// parking is the tacit deliveries that wait for the next release before they are even checked. Nobody awaits their
// answers, and this node too checks many headers faster than one. A route has one at most: a later delivery is
// joined to it. See journal/route-blocks.md.
type parking struct {
	// enlisted is raised when dozers gains a stream.
	enlisted wake.Signal

	// mu is held while they are admitted, so that no later delivery passes them.
	mu sync.Mutex
	// open says that a release is to come.
	open    bool
	waiting []parked
	bytes   int
	// brought counts the tacit deliveries since a moment. sparse says that they were too few to be worth parking.
	brought int
	since   time.Time
	sparse  atomic.Bool
	// dozers has the switch of each stream that brings tacit deliveries.
	dozers map[*outbox.Box]func(on bool)
}

type parked struct {
	peer string
	raw  []byte
	from origin
}

// deliver takes a relay's delivery, which it may park.
func (h *Host) deliver(next parked) {
	if next.from.tacit {
		if h.park(next) {
			return
		}
		if !h.parking.sparse.Load() {
			next.from.pace = atOnce
		}
	}
	h.unparkRoute(next.peer)
	h.admitDelivery(next)
}

func (h *Host) park(next parked) bool {
	p := &h.parking
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.brought++; !p.open {
		return false
	}
	var mayWait bool
	h.intake.with(func(*mempool.Pool) { mayWait = h.mayHold(next.peer, next.from.carrier, len(next.raw)) })
	if !mayWait {
		return false
	}
	if older, found := p.take(next.peer); found {
		next = h.join(older, next)
	}
	p.waiting, p.bytes = append(p.waiting, next), p.bytes+len(next.raw)
	if p.bytes >= hold.MaxRunBytes || len(p.waiting) >= hold.MaxRun {
		h.admitParked()
	}
	return true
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

// admitParked needs the parking's lock.
func (h *Host) admitParked() {
	p := &h.parking
	raws := make([][]byte, len(p.waiting))
	for i, d := range p.waiting {
		raws[i] = d.raw
	}
	h.CheckTogether(raws)
	for _, d := range p.waiting {
		d.from.pace = withThisRelease
		h.admitDelivery(d)
	}
	p.waiting, p.bytes = nil, 0
}

func (h *Host) admitDelivery(d parked) {
	h.counts.deliveries[h.admit(d.raw, d.from).Admission].Add(1)
	if d.from.tacit {
		d.from.submitter.WakeIfFilled() // its request may be long over
	}
}
