package relay

import "time"

// A node passes deliveries on to its siblings only as fast as their links allow, so under a flood it is far ahead of
// them through no fault of its own. A liar passes on nothing. See journal/pulling-links.md.
const (
	// lagPatience lets the largest delivery reach three siblings over a link of 25 Mbit/s.
	lagPatience = 5 * time.Second
	// bulkyFor lets such a link pass on a full mempool.
	bulkyFor = time.Minute
)

// shared is the cursor that audits have found the destination's nodes to bear out.
type shared struct {
	cursor uint64
	// owedAt is since when that has been behind the node in use and has not risen, or zero.
	owedAt time.Duration
}

// mayLag reports whether the route has large deliveries, and the other nodes keep getting them.
func (t *track) mayLag(p panel, said told, now time.Duration) bool {
	var cursor uint64
	for _, survey := range p.surveys {
		at := survey[t.source.name].cursor
		if at > cursor && p.bearsOut(t.source.name, func(e routeEnds) bool { return e.cursor >= at }) {
			cursor = at
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shared.excuses(cursor, said, now)
}

func (s *shared) excuses(cursor uint64, said told, now time.Duration) bool {
	if cursor > s.cursor || s.owedAt == 0 {
		*s = shared{cursor, now}
	}
	if cursor >= said.cursor {
		s.owedAt = 0
	}
	return s.owedAt != 0 && now < said.bulkyUntil && now-s.owedAt < lagPatience
}
