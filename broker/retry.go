package broker

import (
	"slices"
)

// A held pair is asked again in later blocks. Any number of them must leave room for the pairs that can move (R5),
// both in a block's steps and in a limited service's allowance, whether that counts runs, time or gas.
// See journal/retries.md.

// retries is a block's account of its held pairs.
type retries struct {
	// lead is set until the held pairs of limited services have been asked, if they go first in this block.
	lead bool
	// limited are those pairs, in turn order, while they are out of their queues and have not been asked.
	limited []*pair
	// stuck are the pairs that were asked and did not move, until they join their queues.
	stuck []*pair
	// voted are the held pairs whose heads have had a vote since the last Work, and votedOn their routes.
	voted   map[*pair]bool
	votedOn []*peerRoutes
	// votedBytes is what such pairs have produced before End.
	votedBytes int
}

// quarter deals blocks into four kinds. Multiples of the golden ratio keep those shares among every nth height too, so
// a service that runs in every fourth block does not get only one kind.
func (b *Block) quarter() uint64 {
	const golden = 0x9e3779b97f4a7c15
	return b.env.Height * golden >> 62
}

func (b *Block) retriesLead() bool { return b.agenda.held > 0 && b.quarter() == 0 }

// appointmentsLead picks the blocks in which those of limited services go before their pairs. With under half, a slow
// service would prepare more legs than it ends.
func (b *Block) appointmentsLead() bool { return b.quarter() >= 2 }

// workQueued does all the queued work that fits. The appointments and held pairs of a limited service get what its
// other pairs leave, unless they lead.
func (b *Block) workQueued() {
	b.placeWaitlisted()
	b.retryHeld()
	b.keepAppointments(b.appointmentsLead())
	if b.retries.lead {
		b.retryLimited()
		b.retries.lead = false
	}
	b.workReady(b.env.turnBytes())
	before := b.stats.Steps
	if !b.appointmentsLead() {
		b.keepAppointments(true)
	}
	if b.retryLimited(); b.stats.Steps > before {
		b.workReady(b.env.turnBytes())
	}
	b.agenda.expected = 2 * uint64(b.stats.Resumed)
	if b.stats.Crowded {
		b.agenda.expected++
	}

	// Those that had no turn go first in the next block, and so do their routes.
	for _, p := range b.retries.limited {
		p.routes.held.push(p)
		if !slices.Contains(b.agenda.holding, p.routes) {
			b.agenda.holding = append(b.agenda.holding, p.routes)
		}
	}
	b.holdStuck()
}

// retryHeld gives each held pair one turn, in a quarter of the block's steps and bytes at most, with retryVoted.
//
// Asking takes no step unless the pair moves. So held pairs claim room in the next block only as far
// as they moved in this one, and those that wait for a dead peer claim none.
func (b *Block) retryHeld() {
	b.agenda.holding = slices.DeleteFunc(b.agenda.holding, func(r *peerRoutes) bool { return r.held.len() == 0 })
	for _, r := range b.agenda.holding {
		r.unasked = r.held.len()
	}
	wholeBytes, turnBytes := b.env.Bytes, b.env.turnBytes()
	b.env.Bytes = min(wholeBytes, b.produced+max(wholeBytes/4-b.retries.votedBytes, wholeBytes/8)+1)
	turns := (b.env.Steps+3)/4 - b.stats.Resumed
	b.agenda.holding = b.inTurn(b.agenda.holding, turns, turnBytes, func(r *peerRoutes) bool {
		if p := b.nextTurn(&r.held); b.allowanceOfPair(p) == Unlimited {
			b.retry(p)
		} else {
			b.retries.limited = append(b.retries.limited, p)
		}
		r.unasked--
		return r.unasked > 0
	})
	b.env.Bytes = wholeBytes
	b.stats.Crowded = b.full()
}

// noteVote follows a vote that counts.
func (b *Block) noteVote(p *pair, index uint64) {
	if !p.held() || index != p.done+1 || !b.settings.isGuarded() {
		return
	}
	if b.retries.voted == nil {
		b.retries.voted = map[*pair]bool{}
	}
	if b.retries.voted[p] = true; !slices.Contains(b.retries.votedOn, p.routes) {
		b.retries.votedOn = append(b.retries.votedOn, p.routes)
	}
}

// retryVoted asks the held pairs that have had their votes, in half of the held pairs' share of the whole block. A
// ledger of workers would otherwise leave most verdicts for End, which all calls wait for. See journal/hub-turn.md.
//
// It goes through their routes' whole queues, so it stops before those are longer than retryHeld could take.
func (b *Block) retryVoted(whole *Env) {
	t, unread := &b.retries, whole.Steps/4
	for _, r := range t.votedOn {
		if unread -= int(r.held.len()); unread < 0 {
			break
		}
		r.dirty = true
		for left := r.held.len(); left > 0; left-- {
			p, before := b.nextTurn(&r.held), b.produced
			hasRoom := b.stats.Resumed < whole.Steps/8 && t.votedBytes < whole.Bytes/8 && !b.full()
			if t.voted[p] && hasRoom && b.allowanceOfPair(p) == Unlimited {
				b.retry(p)
				t.votedBytes += b.produced - before
			} else {
				r.held.push(p)
			}
		}
	}
	t.voted, t.votedOn = nil, nil
}

// retryLimited asks the pairs that retryHeld left, as far as their allowances go.
func (b *Block) retryLimited() {
	unasked := b.retries.limited[:0]
	for _, p := range b.retries.limited {
		if b.full() || b.allowanceOfPair(p) == Spent {
			unasked = append(unasked, p)
		} else {
			b.retry(p)
		}
	}
	b.retries.limited = unasked
}

func (b *Block) retry(p *pair) {
	before := b.stats.Steps
	if b.step(p) {
		b.makeReady(p)
	}
	b.stats.Resumed += b.stats.Steps - before
}

func (b *Block) holdStuck() {
	for _, p := range b.retries.stuck {
		p.routes.held.push(p)
	}
	b.retries.stuck = b.retries.stuck[:0]
}
