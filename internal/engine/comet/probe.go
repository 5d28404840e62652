package comet

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/transport/silence"
)

const (
	// nearby is the round trip to a peer that is near.
	nearby = 5 * time.Millisecond
	// A slow echo may come from a busy machine, so another probe follows. The gaps between them double.
	firstProbeGap, lastProbeGap = 250 * time.Millisecond, time.Minute
)

// prober finds out how far a peer is, and whether it has hung while it owes a proposal. Each link has its own.
type prober struct {
	*silence.Watch
	link *mesh.Link
	// nearer is told of each round trip that is the shortest so far.
	nearer func(time.Duration)
	// shortest, gap and next belong to the link's goroutine.
	shortest, gap time.Duration
	next          time.Time
	// done belongs to the driver. It is nil unless the peer is awaited, from that moment on.
	done func()
	from time.Time
}

func (n *node) newProber(ctx context.Context, link *mesh.Link) *prober {
	p := &prober{link: link, nearer: func(trip time.Duration) {
		n.post(ctx, func() error {
			n.noteTrip(n.peers[link.Peer], trip)
			return nil
		})
	}}
	p.Watch = silence.New(silence.Config{
		Probe:  func() { link.Send([]byte{probeMessage, 0}, nil) },
		Judged: func() { go n.post(ctx, func() error { return nil }) },
		// On a narrow link the echo waits behind the transactions.
		Excused: func(silence time.Duration) bool {
			return slices.ContainsFunc(n.forwarder.connected(), func(f *feed) bool {
				return f.Peer == link.Peer && time.Since(f.Heard()) < silence/2
			})
		},
	})
	p.Measure()
	return p
}

// hear takes each message, and reports whether it was for the prober.
func (p *prober) hear(m message) bool {
	p.Heard()
	switch {
	case m.kind == probeMessage:
		p.link.Send([]byte{echoMessage, 0}, nil)
	case m.kind != echoMessage:
		return false
	case p.echoed() <= nearby:
	case !m.arrived.Before(p.next):
		p.gap = min(max(2*p.gap, firstProbeGap), lastProbeGap)
		p.next = m.arrived.Add(p.gap)
		time.AfterFunc(p.gap, p.Measure)
	}
	return true
}

func (p *prober) echoed() time.Duration {
	if trip := max(p.Echoed(), 1); trip != p.shortest {
		p.shortest = trip
		p.nearer(trip)
	}
	return p.shortest
}

func (n *node) noteTrip(p *peer, trip time.Duration) {
	p.trip = trip
	n.followSeats()
}

// quorumTrip is the round trip within which the node reaches a quorum, its own seat included.
func (s *shared) quorumTrip() (_ time.Duration, known bool) {
	seats := s.core.Seats()
	trips := decide.BySeat(seats, 0, func(peer int) (time.Duration, bool) {
		trip := s.peerAt(peer).trip
		return trip, trip > 0
	})
	if slices.Sort(trips); len(trips) < seats.Quorum() {
		return 0, false
	}
	return trips[seats.Quorum()-1], true
}

// await has the peer's silence judged from a moment on, and for the zero time no longer.
func (p *prober) await(from time.Time) {
	if from.Equal(p.from) {
		return
	}
	if p.done != nil {
		p.done()
	}
	if p.from, p.done = from, nil; !from.IsZero() {
		p.done = p.Await(from)
	}
}

func (n *node) noteSilent() {
	for i, p := range n.peers {
		silent := p.link != nil && p.prober.Silent()
		switch was := n.core.SetSilent(i, silent); {
		case silent && !was:
			n.cfg.Logger.Info("a node is silent", "peer", p.name)
		case was && !silent && p.link != nil:
			n.cfg.Logger.Info("heard a node again", "peer", p.name)
		}
	}
}

func (n *node) awaitProposers() {
	for i, p := range n.peers {
		if p.link != nil {
			p.prober.await(n.core.Awaits(i))
		}
	}
}
