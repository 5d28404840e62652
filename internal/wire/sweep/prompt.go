package sweep

import (
	"maps"
	"time"
)

// An idle relay cannot tell that the rest of the fleet is gone, but a ledger can: the surveys stop.
// It then prompts relays to sweep out of turn, in waves, until one does. See journal/sweep-prompts.md.
const (
	// Silence is how long a ledger goes unsurveyed before the first wave. It outlasts any one relay's minPeriod.
	Silence = minPeriod + 2*fleetInterval
	// ReplicatedSilence is the same for one of several nodes, which gets only its share of the surveys.
	ReplicatedSilence = 3 * Silence
	// WaveInterval is long enough that a fleet which is only slow answers before many are prompted.
	WaveInterval = 500 * time.Millisecond
)

// Wave returns how many of so many relays have been prompted after one more wave. Each wave doubles the last.
func Wave(prompted, relays int) int { return min(2*prompted+1, relays) }

// Prompts is the ledgers that have prompted a relay since its last round. The zero value is none.
type Prompts struct {
	ledgers map[string]bool
	// restUntil keeps prompted rounds apart.
	restUntil time.Duration
	// fewRestUntil does so for rounds among a few.
	fewRestUntil time.Duration
}

// Add records a prompt, and reports whether to sweep now. That takes most of the ledgers that the relay
// reaches, so that one which lies cannot set the whole fleet on the others.
func (p *Prompts) Add(now time.Duration, ledger string, reached int) bool {
	if p.ledgers == nil {
		p.ledgers = map[string]bool{}
	}
	if now >= p.restUntil {
		p.ledgers[ledger] = true
	}
	return 2*len(p.ledgers) > reached
}

// Repeated comes before Add. If a ledger prompts again, most may be paused or cut off, and never will. It then returns
// those that have prompted, for a round among them alone, which costs the others nothing. It is no round for Swept.
func (p *Prompts) Repeated(now time.Duration, ledger string) (few map[string]bool) {
	if !p.ledgers[ledger] || len(p.ledgers) < 2 || now < p.fewRestUntil {
		return nil
	}
	p.fewRestUntil = now + minPeriod
	return maps.Clone(p.ledgers)
}

// Swept records the start of a round. Prompts that cross with its surveys do not count.
func (p *Prompts) Swept(now time.Duration) {
	clear(p.ledgers)
	p.restUntil = now + minPeriod
}
