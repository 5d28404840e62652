package host

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/hold"
)

// unparkTime is allowed for admitting what is parked. It leaves as one run at the end of that time.
const unparkTime = 5 * time.Millisecond

// parking is the tacit deliveries that wait for the next release before they are even checked. Nobody awaits their
// answers, and this node too checks many headers faster than one.
type parking struct {
	// mu is held while they are admitted, so that no later delivery passes them.
	mu      sync.Mutex
	waiting []parked
	bytes   int
	alarm   *time.Timer
}

type parked struct {
	raw  []byte
	from origin
}

// park reports whether it has taken an envelope. If not, the caller must admit it.
func (h *Host) park(encoded []byte, from origin) bool {
	if !from.tacit || h.config.GossipLag == nil {
		return false
	}
	sealed, err := envelope.Decode(encoded)
	if err != nil {
		return false
	}
	var within time.Duration
	h.intake.with(func(*mempool.Pool) { within = h.holdFor(sealed.Seal.Source, from.carrier, len(encoded)) })
	wait := within - h.config.GossipLag() - unparkTime
	if wait <= 0 {
		return false
	}
	raw, err := sealed.Open(h.ring.Keys()...)
	if err != nil {
		return false
	}
	p := &h.parking
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		p.alarm = time.AfterFunc(wait, h.unpark)
	}
	from.parked = true
	p.waiting, p.bytes = append(p.waiting, parked{raw, from}), p.bytes+len(raw)
	if p.bytes >= hold.MaxRunBytes || len(p.waiting) >= hold.MaxRun {
		h.admitParked()
	}
	return true
}

func (h *Host) unpark() {
	h.parking.mu.Lock()
	defer h.parking.mu.Unlock()
	h.admitParked()
}

// unparkFor admits what is parked if a relay's stream has a part in it, and is about to bring more.
func (h *Host) unparkFor(submitter *outbox) {
	h.parking.mu.Lock()
	defer h.parking.mu.Unlock()
	if slices.ContainsFunc(h.parking.waiting, func(p parked) bool { return p.from.submitter == submitter }) {
		h.admitParked()
	}
}

// admitParked needs the parking's lock.
func (h *Host) admitParked() {
	p := &h.parking
	if len(p.waiting) == 0 {
		return
	}
	p.alarm.Stop()
	raws := make([][]byte, len(p.waiting))
	for i, delivery := range p.waiting {
		raws[i] = delivery.raw
	}
	h.CheckTogether(raws)
	for _, delivery := range p.waiting {
		h.counts.deliveries[h.admit(delivery.raw, delivery.from).Admission].Add(1)
		delivery.from.submitter.wakeIfFilled()
	}
	p.waiting, p.bytes = nil, 0
}
