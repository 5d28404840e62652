package hindsight

import (
	"maps"
	"time"
)

// Each request is a handshake, which costs each end about 1 ms and 100 kB. When a whole network starts, every node
// makes and answers one for each member.
const (
	// Up to fewSources are all asked, and at once.
	fewSources = 32
	// Among more, there are at least leastTurns, and at most enough to ask them all in so many waves.
	leastTurns, waves = 4, 8
	// An answer that takes slowAnswer has waited for a processor somewhere, since no distance explains it.
	slowAnswer = patience / 2
	// A lull is a time with no answer. A slow answer excuses as many as it took, up to mostExcused in all.
	lull        = time.Second
	mostExcused = 20
	// firstExcused leaves the first answers their patience.
	firstExcused = int(patience/lull) - 1
)

// pace says how many requests may be on their way. Slow answers must never bring more requests, or a network that is
// short of CPU would keep itself so. Only lulls that they do not excuse show that the sources are down instead.
// See journal/starved-starts.md.
type pace struct {
	turns, least, most int
	// flying has the sources whose requests are on their way, and holders those that take up a turn.
	flying, holders map[string]bool
	// lulled runs while a request waits for a turn.
	lulled  *time.Timer
	timing  bool
	excused int
}

func newPace(requests int) *pace {
	p := &pace{
		least: leastTurns, most: max(fewSources, requests/waves), excused: firstExcused,
		flying: map[string]bool{}, holders: map[string]bool{}, lulled: time.NewTimer(lull),
	}
	if requests <= fewSources {
		p.least = fewSources
	}
	p.turns = p.least
	return p
}

// begin reports whether a request may go now.
func (p *pace) begin(source string) bool {
	if len(p.holders) >= p.turns {
		if !p.timing {
			p.timing = true
			p.lulled.Reset(lull)
		}
		return false
	}
	p.flying[source], p.holders[source] = true, true
	return true
}

// end frees a request's turn. A failure says nothing of how busy the network is.
func (p *pace) end(r reply) {
	delete(p.flying, r.source)
	delete(p.holders, r.source)
	if r.err != nil {
		return
	}
	p.lulled.Stop()
	if p.timing = false; r.took < slowAnswer {
		p.turns, p.excused = min(p.turns+1, p.most), max(p.excused-1, min(p.excused, firstExcused))
		return
	}
	p.turns, p.excused = max(p.turns/2, p.least), min(p.excused+int(r.took/lull), mostExcused)
	maps.Copy(p.holders, p.flying)
}

// makeWay follows a lull. Unless that is excused, the requests that had turns go on without them.
func (p *pace) makeWay() {
	switch p.timing = false; {
	case len(p.holders) < p.turns:
	case p.excused > 0:
		p.excused--
	default:
		p.turns = min(2*p.turns, p.most)
		clear(p.holders)
	}
}
