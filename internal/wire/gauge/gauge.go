// Package gauge measures what a link moves in one round trip, which is what a window on it must hold.
package gauge

import "time"

// memory is how long a peak counts. It spans several blocks, since a route's bytes come a block at a time.
const memory = 10 * time.Second

// A Gauge has no clock: times are from any fixed moment. The zero value has seen nothing.
type Gauge struct {
	// bytes have moved in the round trip that began at since.
	since, peakAt time.Duration
	bytes, peak   int
}

// Add counts bytes that have just moved over a link with that round trip.
func (g *Gauge) Add(now, trip time.Duration, bytes int) {
	if now-g.since >= trip {
		g.since, g.bytes = now, 0
	}
	if g.bytes += bytes; g.bytes >= g.peak || now-g.peakAt > memory {
		g.peak, g.peakAt = g.bytes, now
	}
}

// Peak is the most that lately moved in one round trip.
func (g *Gauge) Peak() int { return g.peak }

// Window is three times the peak, within bounds. A window that is the limit thus grows faster than TCP's own, and one
// that is not leaves room for a loss to be repaired.
func (g *Gauge) Window(least, most int) int { return min(max(3*g.peak, least), most) }
