package comet

import (
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/engine/comet/mesh"
)

const (
	// nearby is the round trip to a peer that is near.
	nearby = 5 * time.Millisecond
	// A slow echo may come from a busy machine, so another probe follows. The gaps between them double.
	firstProbeGap, lastProbeGap = 250 * time.Millisecond, time.Minute
)

// prober finds out whether a peer is near, on its link's goroutine. A node of the second release echoes nothing.
type prober struct {
	link *mesh.Link
	near *atomic.Bool
	// sentAt is when the last probe left, or will.
	sentAt time.Time
	gap    time.Duration
}

func (p *prober) probe() {
	p.sentAt = time.Now().Add(p.gap)
	time.AfterFunc(p.gap, func() { p.link.Send([]byte{probeMessage, 0}, nil) })
	p.gap = min(max(2*p.gap, firstProbeGap), lastProbeGap)
}

// hear reports whether a message was for it.
func (p *prober) hear(m message) bool {
	switch {
	case m.kind == probeMessage:
		p.link.Send([]byte{echoMessage, 0}, nil)
	case m.kind != echoMessage:
		return false
	case m.arrived.Sub(p.sentAt) <= nearby:
		p.near.Store(true)
	default:
		p.probe()
	}
	return true
}
