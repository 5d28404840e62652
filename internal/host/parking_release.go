package host

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/ferry/internal/host/outbox"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// readTime is allowed for reading the streams that dozed, and unparkTime for admitting what is parked. That
	// leaves as one run at the end of the time.
	readTime, unparkTime = 3 * time.Millisecond, 5 * time.Millisecond
	// stragglers is how long after a release nothing is parked, so that what a busy node reads late still goes with it.
	stragglers = 15 * time.Millisecond
	// The timetable wakes a node six times in an interval, and parking spares it a wake-up for each delivery. So that
	// takes leastParked in each, over judgedIntervals. See journal/light-blocks.md.
	leastParked, judgedIntervals = 5, 4
)

// releaseForEver opens and empties the parking by the timetable, while any stream brings tacit deliveries. Those
// streams doze until just before each release, so that the node is woken once for all that they bring.
// See journal/route-blocks.md.
func (h *Host) releaseForEver(ctx context.Context) {
	p := &h.parking
	for p.awaitDozer(ctx) && h.awaitPace(ctx) {
		began, timetable := time.Now(), h.timetable()
		if wait := timetable.Wait(0, h.config.GossipLag()) - unparkTime - readTime; wait > 0 {
			p.openAndDoze(true)
			wake.Sleep(ctx, wait)
			p.openAndDoze(false)
			wake.Sleep(ctx, readTime)
			h.closeParking()
		}
		// After the last release, nothing waits until the cut.
		over := cmp.Or(timetable.Release(0), timetable.Cut)
		wake.Sleep(ctx, max(over-time.Since(began), 0)+stragglers)
	}
}

// pays reports whether enough tacit deliveries have come lately. A new node assumes so.
func (p *parking) pays(now time.Time, interval time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if elapsed := now.Sub(p.since); p.since.IsZero() {
		p.since = now
	} else if elapsed >= judgedIntervals*interval {
		p.sparse.Store(time.Duration(p.brought)*interval < leastParked*elapsed)
		p.brought, p.since = 0, now
	}
	return !p.sparse.Load()
}

func (h *Host) closeParking() {
	h.parking.mu.Lock()
	defer h.parking.mu.Unlock()
	h.parking.open = false
	h.admitParked()
}

// awaitDozer reports false once ctx has ended.
func (p *parking) awaitDozer(ctx context.Context) bool {
	p.mu.Lock()
	none := len(p.dozers) == 0
	p.mu.Unlock()
	if none {
		select {
		case <-ctx.Done():
		case <-p.enlisted:
		}
	}
	return ctx.Err() == nil
}

func (p *parking) openAndDoze(on bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = true
	for _, doze := range p.dozers {
		doze(on)
	}
}

func (p *parking) enlist(stream *outbox.Box, doze func(on bool)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dozers[stream] = doze
	wake.Raise(p.enlisted)
}

func (p *parking) dismiss(stream *outbox.Box) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if doze := p.dozers[stream]; doze != nil {
		doze(false)
		delete(p.dozers, stream)
	}
}
