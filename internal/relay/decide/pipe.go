package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/gauge"
)

// pipe is the route's deliveries on their way through the relay.
type pipe struct {
	// held waits to be sent, in order of Last.
	held      []Parcel
	heldBytes int
	// flights were sent and not answered, in order. Their bytes are not kept.
	flights     []flight
	flightBytes int
	// heardAt is the last answer, or the start of the oldest flight if later.
	heardAt time.Duration
	// spoiled means that the flights no longer continue the cursor. Nothing
	// more is sent until all are answered, so answers cannot be mistaken.
	spoiled bool
	// overflowed means that pushes have had to be dropped, far ahead of a backlog.
	overflowed bool
	// answered measures the flights that end. It outlasts a reset, which says nothing of the link's speed.
	answered gauge.Gauge
	// share, unless it is zero, bounds the flights, and half of what is held.
	share int
}

type flight struct {
	last  uint64
	bytes int
}

func (p *pipe) reset() { *p = pipe{answered: p.answered, share: p.share} }

func (p *pipe) idle() bool { return len(p.flights) == 0 }

func (p *pipe) spoil() { p.spoiled = !p.idle() }

// sent returns the segment that the next parcel must continue.
func (p *pipe) sent(pending uint64) uint64 {
	if p.idle() {
		return pending
	}
	return max(pending, p.flights[len(p.flights)-1].last)
}

// Window is the bytes that the route needs on their way, by what the destination has lately taken in a round trip.
func (r *Route) Window() int { return r.pipe.within(1, r.pipe.answered.Window(0, maxFlightBytes)) }

// SetShare reports the route's share of the relay's memory, or zero for plenty.
func (r *Route) SetShare(bytes int) { r.pipe.share = bytes }

// NeedsShare reports whether the route takes much memory, or is about to.
func (r *Route) NeedsShare() bool {
	return r.fetch.open || r.pipe.heldBytes+r.pipe.flightBytes >= LeastShareBytes
}

func (p *pipe) within(shares, bytes int) int {
	if p.share == 0 {
		return bytes
	}
	return min(bytes, shares*p.share)
}

// hasRoom lets large deliveries and long links fill the pipe, but keeps small
// deliveries on a short link to two at a time: a relay that wakes from a pause
// then hears the cursor before it has forwarded every stale push.
func (p *pipe) hasRoom(roundTrips time.Duration, bytes int) bool {
	window := 2 + int(roundTrips/(5*time.Millisecond)) + p.flightBytes>>16
	return !p.spoiled && p.flightBytes < p.within(1, bytes) && len(p.flights) < window
}

// hold keeps a parcel. Past the limits it drops the latest, which are needed last.
func (p *pipe) hold(parcel Parcel) {
	at := len(p.held)
	for at > 0 && p.held[at-1].Last > parcel.Last {
		at--
	}
	p.held = slices.Insert(p.held, at, parcel)
	p.heldBytes += len(parcel.Bytes)
	room := p.within(2, p.answered.Window(leastHeldBytes, maxFlightBytes))
	for len(p.held) > 1 && (p.heldBytes > room || len(p.held) > maxHeldParcels) {
		p.drop(len(p.held) - 1)
		p.overflowed = true
	}
}

func (p *pipe) drop(at int) {
	p.heldBytes -= len(p.held[at].Bytes)
	p.held = slices.Delete(p.held, at, at+1)
}

// dropThrough forgets the parcels that bring nothing after the segment.
func (p *pipe) dropThrough(segment uint64) {
	for len(p.held) > 0 && p.held[0].Last <= segment {
		p.drop(0)
	}
}

// find returns the place of a held parcel that continues the segment, or -1.
func (p *pipe) find(segment uint64) int {
	return slices.IndexFunc(p.held, func(h Parcel) bool { return h.After <= segment && segment < h.Last })
}

// send moves a held parcel into flight.
func (p *pipe) send(now time.Duration, at int) Parcel {
	parcel := p.held[at]
	p.drop(at)
	if p.idle() {
		p.heardAt = now
	}
	bytes := len(parcel.Bytes)
	p.flights = append(p.flights, flight{last: parcel.Last, bytes: bytes})
	p.flightBytes += bytes
	return parcel
}

// answer ends the flight that ended at the segment, and any before it, whose
// answers were lost. It reports whether there was one.
func (p *pipe) answer(now time.Duration, segment uint64) bool {
	at := slices.IndexFunc(p.flights, func(f flight) bool { return f.last == segment })
	if at < 0 {
		return false
	}
	p.heardAt = now
	p.end(0, at+1)
	return true
}

// unsend takes back the flight that ends at the segment, and those after it.
func (p *pipe) unsend(segment uint64) {
	if at := slices.IndexFunc(p.flights, func(f flight) bool { return f.last == segment }); at >= 0 {
		p.end(at, len(p.flights))
	}
}

func (p *pipe) end(from, to int) {
	for _, f := range p.flights[from:to] {
		p.flightBytes -= f.bytes
	}
	p.flights = slices.Delete(p.flights, from, to)
	p.spoiled = p.spoiled && !p.idle()
}
