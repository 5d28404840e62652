package relay

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A ledger whose relays are all gone can call nobody. So each relay visits the ledgers that it does not attend, one
// after another, and stays where it is put on duty. The pace does not depend on the size of the network.
const (
	// A visit lasts until the first round after visitFor, which covers a node's roll call.
	visitEvery, visitFor = 10 * time.Second, 5 * time.Second
	// Each ledger that turns out to need the relay earns hurriedVisits, at hurriedEvery. So the relay goes on hurrying
	// while more than one ledger in that many does, and a false alarm dies out.
	hurriedVisits = 16
	hurriedEvery  = 10 * time.Millisecond
	// A ledger earns them once in hurryRest, and not before firstRound: at a network's start, every relay is alone.
	hurryRest, firstRound = time.Minute, 3 * time.Second
)

type patrol struct {
	timer *time.Timer
	// ahead are the ledgers that this lap has yet to come to.
	ahead []string
	// hurried counts the visits that have been earned.
	hurried int
	tidyAt  time.Duration
	// These bound the visits that reports bring.
	searches  inquiries
	maySeekAt map[string]time.Duration
}

// hurry is for a post whose other relays have failed. They may have failed elsewhere too.
func (p *post) hurry(now time.Duration) {
	if now >= max(p.mayHurryAt, firstRound) {
		p.mayHurryAt = now + hurryRest
		p.relay.patrol.hurried += hurriedVisits
		p.relay.patrol.timer.Reset(0)
	}
}

// makeRound is the relay's only work by the clock: it ends what is no longer needed, and begins the next visit.
func (r *relay) makeRound() {
	p, now := &r.patrol, r.now()
	if now >= p.tidyAt {
		p.tidyAt = now + visitFor/2
		for _, post := range r.posts {
			post.review()
		}
		r.tidy(now)
	}
	if !r.visitNext() {
		p.ahead = slices.Clone(r.view.Load().names)
		rand.Shuffle(len(p.ahead), func(i, j int) { p.ahead[i], p.ahead[j] = p.ahead[j], p.ahead[i] })
		if !r.visitNext() {
			p.hurried = 0
		}
	}
	if p.hurried = max(p.hurried-1, 0); p.hurried > 0 {
		p.timer.Reset(hurriedEvery)
	} else {
		p.timer.Reset(visitEvery)
	}
}

// visitNext reports false at the end of a lap.
func (r *relay) visitNext() (visited bool) {
	for p := &r.patrol; !visited && len(p.ahead) > 0; p.ahead = p.ahead[1:] {
		visited = r.posts[p.ahead[0]] == nil && r.visit(p.ahead[0])
	}
	return visited
}

// visit reports whether the relay goes to the ledger. One node will do, unless it hurries.
func (r *relay) visit(name string) bool {
	if v := r.view.Load(); v.ledgers[name] == nil || !v.roster.Has(r.config.Name) {
		return false
	}
	r.metrics.visits.Inc()
	p := r.post(name)
	p.visitUntil = r.now() + visitFor
	if p.attendUpTo(1); r.patrol.hurried > 0 {
		p.attendUpTo(len(p.nodes))
	}
	return true
}
